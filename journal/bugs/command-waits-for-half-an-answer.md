# `export` and `load` waited for ever on a connection that fell silent inside an answer

**Found by** an independent test of the operator's tools.

**How it showed.** Both still waited after 130 s, past `--patience`.

**Cause.** A request's timeout ends when the head of its answer has come.

**Fix.** An answer that brings nothing new in 30 s counts as a broken connection.

**Cost.** A timer for each answer, in the commands.

**Test.** `SilentAnswerTest`.
