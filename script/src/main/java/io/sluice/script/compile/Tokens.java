package io.sluice.script.compile;

import io.sluice.script.grammar.PainlessLexer;
import io.sluice.script.grammar.PainlessParser;
import io.sluice.script.library.Library;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** The lexer, with the two things that the grammar leaves to it. */
final class Tokens extends PainlessLexer {
    private @Nullable Token waiting;
    private int lastType;

    Tokens(String source) {
        super(CharStreams.fromString(source));
    }

    @Override
    public Token nextToken() {
        Token token = waiting != null ? waiting : read();
        waiting = null;
        if ((token.getType() == CLOSE || token.getType() == Token.EOF) && lastType != SEMICOLON) {
            waiting = token;
            CommonToken semicolon = new CommonToken(token);
            semicolon.setType(SEMICOLON);
            token = semicolon;
        }
        lastType = token.getType();
        return token;
    }

    private Token read() {
        CommonToken token = (CommonToken) super.nextToken();
        switch (token.getType()) {
            case ID, QUALIFIED -> token.setType(Library.type(token.getText()) != null ? PainlessParser.TYPE : ID);
            case OPEN_COMMENT -> throw new Mistake(token, "the comment does not end");
            case OTHER -> throw new Mistake(token, complaint(token.getText()));
            default -> {}
        }
        return token;
    }

    private static String complaint(String character) {
        return "'\"".contains(character) ? "the string does not end" : "unexpected character [" + character + "]";
    }
}
