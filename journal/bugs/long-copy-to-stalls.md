# A `copy_to` target that could not be a field held up its bulks

**Found by** an independent test of the API's answers.

**How it showed.** A target of 60,000 characters was accepted. Each bulk that used it waited 30 s, and its good items failed too.

**Cause.** The target became a JSON name only when a document added it. The catalog then refused the whole change, and the router took that for an
unknown outcome.

**Fix.** A target must be a name that a field can have. For one that is stored already, the parser refuses the document that would add it.

**Cost.** None.

**Test.** `MappingSizeTest`.
