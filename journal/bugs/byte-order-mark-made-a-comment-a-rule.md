# A byte order mark made a comment a rule

**Found by** an independent test of relevance features.

**How it showed.** A file of synonyms that began with a byte order mark and `# sofas, beds` made `beds` find sofas.

**Cause.** Lucene's parser knows a comment only by its first character. An indented comment had the same fate.

**Fix.** `SynonymSet.asMeant` strips both, for checking and for compiling. Sets index nothing, so all are read so. Rules in the settings may have indexed documents, so only indices that are created at feature level 4 read those anew.

**Cost.** A new edition of analysis, `0.7`.

**Test.** `SynonymsAsWrittenTest.aCommentIsNoRule`.
