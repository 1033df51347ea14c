package io.sluice.script.compile;

import io.sluice.script.grammar.PainlessParser;
import java.util.Set;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.BaseErrorListener;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Recognizer;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.PredictionMode;

/** A parsed script, and the names that it has. */
record Syntax(PainlessParser.ScriptContext tree, Set<String> names) {
    /** Parsing and compiling both recurse this deep, which any thread's stack has room for. */
    static final int MAX_DEPTH = 400;

    private static final BaseErrorListener FIRST_ERROR = new BaseErrorListener() {
        @Override
        public void syntaxError(
                Recognizer<?, ?> parser,
                Object symbol,
                int line,
                int column,
                String message,
                RecognitionException cause) {
            Token token = (Token) symbol;
            String text = token.getText();
            if (token.getType() == Token.EOF || text.equals("<EOF>"))
                throw new Mistake(token, "unexpected end of script.");
            boolean pattern = text.equals("/") || text.equals("~");
            throw new Mistake(
                    token,
                    "unexpected token [" + text + "]" + (pattern ? "; regular expressions are not supported" : ""));
        }
    };

    static Syntax of(String source) {
        CommonTokenStream tokens = new CommonTokenStream(new Tokens(source));
        PainlessParser parser = new PainlessParser(tokens) {
            @Override
            public void enterRule(ParserRuleContext rule, int state, int index) {
                requireShallow(rule.depth(), getCurrentToken());
                super.enterRule(rule, state, index);
            }

            @Override
            public void enterRecursionRule(ParserRuleContext rule, int state, int index, int precedence) {
                requireShallow(rule.depth(), getCurrentToken());
                super.enterRecursionRule(rule, state, index, precedence);
            }
        };
        parser.removeErrorListeners();
        parser.addErrorListener(FIRST_ERROR);
        parser.getInterpreter().setPredictionMode(PredictionMode.SLL);
        PainlessParser.ScriptContext tree = parser.script();
        return new Syntax(tree, tokens.getTokens().stream().map(Token::getText).collect(Collectors.toSet()));
    }

    static void requireShallow(int depth, Token at) {
        if (depth > MAX_DEPTH) throw new Mistake(at, "the script is nested more than " + MAX_DEPTH + " deep");
    }
}
