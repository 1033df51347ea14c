// The syntax of scripts. Every choice is made within a few tokens, so parsing is linear. For that, Tokens tells the names
// of types from other names, and adds the semicolon that may be left out before a closing brace or the end.
grammar Painless;

tokens { TYPE }

script: (function ';'*)* statement* EOF;

function: type ID '(' (parameter (',' parameter)*)? ')' block;

parameter: type ID;

type: (TYPE | ID) dimension*;

dimension: '[' ']';

block: '{' statement* '}';

statement
    : block                                                                                   # blockStatement
    | 'if' '(' expression ')' then = statement ('else' otherwise = statement)?                # ifStatement
    | 'while' '(' expression ')' statement                                                    # whileStatement
    | 'do' block 'while' '(' expression ')' ';'                                               # doStatement
    | 'for' '(' (type ID ':' | ID 'in') expression ')' statement                              # eachStatement
    | 'for' '(' (declaration | first = expressions)? ';' expression? ';' after = expressions? ')' statement # forStatement
    | 'try' block handler+                                                                    # tryStatement
    | declaration ';'                                                                         # declarationStatement
    | 'break' ';'                                                                             # breakStatement
    | 'continue' ';'                                                                          # continueStatement
    | 'return' expression? ';'                                                                # returnStatement
    | 'throw' expression ';'                                                                  # throwStatement
    | expression ';'                                                                          # expressionStatement
    | ';'                                                                                     # emptyStatement
    ;

handler: 'catch' '(' type ID ')' block;

declaration: type declarator (',' declarator)*;

declarator: ID ('=' expression)?;

expressions: expression (',' expression)*;

// From the tightest to the loosest.
expression
    : primary                                                                                 # primaryExpression
    | expression op = ('.' | '?.') member arguments?                                          # memberExpression
    | expression '[' expression ']'                                                           # indexExpression
    | expression op = ('++' | '--')                                                           # postfixExpression
    | op = ('++' | '--' | '+' | '-' | '!' | '~') expression                                   # prefixExpression
    | '(' TYPE dimension* ')' expression                                                      # castExpression
    | expression op = ('*' | '/' | '%') expression                                            # binaryExpression
    | expression op = ('+' | '-') expression                                                  # binaryExpression
    | expression op = ('<<' | '>>' | '>>>') expression                                        # binaryExpression
    | expression op = ('<' | '<=' | '>' | '>=') expression                                    # binaryExpression
    | expression 'instanceof' type                                                            # instanceExpression
    | expression op = ('==' | '!=' | '===' | '!==') expression                                # binaryExpression
    | expression op = '&' expression                                                          # binaryExpression
    | expression op = '^' expression                                                          # binaryExpression
    | expression op = '|' expression                                                          # binaryExpression
    | expression op = '&&' expression                                                         # binaryExpression
    | expression op = '||' expression                                                         # binaryExpression
    | <assoc = right> expression op = '?:' expression                                         # elvisExpression
    | <assoc = right> expression op = '?' expression ':' expression                           # conditionalExpression
    | <assoc = right> expression
      op = ('=' | '+=' | '-=' | '*=' | '/=' | '%=' | '&=' | '^=' | '|=' | '<<=' | '>>=' | '>>>=') expression # assignExpression
    ;

primary
    : '(' expression ')'                                                                      # parenthesized
    | value = (WHOLE | DECIMAL | STRING | 'true' | 'false' | 'null')                          # literal
    | '[' (':' | entry (',' entry)*)? ']'                                                     # collection
    | ID arguments?                                                                           # name
    | TYPE '.' member arguments?                                                              # staticMember
    | 'new' (TYPE | ID) arguments                                                             # newObject
    | 'new' TYPE ('[' expression ']')+                                                        # newArray
    | 'new' TYPE dimension '{' expressions? ';'? '}'                                          # filledArray
    ;

entry: key = expression (':' value = expression)?;

// A document's field may have any name.
member
    : ID | TYPE | 'in' | 'new' | 'for' | 'do' | 'if' | 'else' | 'while' | 'try' | 'catch' | 'throw' | 'return' | 'break'
    | 'continue' | 'this'
    ;

arguments: '(' (argument (',' argument)*)? ')';

argument
    : (lambdaParameter | '(' (lambdaParameter (',' lambdaParameter)*)? ')') '->' (block | expression) # lambda
    | owner = (TYPE | 'this') '::' member                                                     # reference
    | expression                                                                              # plainArgument
    ;

lambdaParameter: type? ID;

WHOLE: ('0' [xX] [0-9a-fA-F]+ | [0-9]+) [lL]?;
DECIMAL: [0-9]+ ('.' [0-9]+)? ([eE] [+-]? [0-9]+)? [fFdD]?;
STRING: '"' ('\\' . | ~["\\])* '"' | '\'' ('\\' . | ~['\\])* '\'';
QUALIFIED: 'java.' ([a-z]+ '.')+ [A-Z] [a-zA-Z]* | 'Map.Entry';
ID: [_a-zA-Z] [_a-zA-Z0-9]*;
SEMICOLON: ';';
CLOSE: '}';
SPACE: [ \t\r\n]+ -> skip;
COMMENT: ('//' ~[\r\n]* | '/*' .*? '*/') -> skip;
// Without this, each opening of a comment that never ends would be read to the end of the script.
OPEN_COMMENT: '/*';
OTHER: .;
