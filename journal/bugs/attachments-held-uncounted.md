# Requests held models, sets and templates that nothing counted

**Found by** independent tests of relevance and of the limits, and by a review.

**How it showed.** Each of these ended a node with a heap of 512 MB: six searches that each named 16 large feature sets, four `_rank_eval`s with 98 inline templates each, and a hundred GETs of one large set of synonyms.

**Cause.** A cache counted a model or template only while it kept it, and the requests kept what it had dropped. A GET read and unpacked its own copy before it claimed anything.

**Fix.** An attachment comes only through `CatalogService.contentOf`, which claims before it reads and before it unpacks. `AttachmentLeases` shares one copy among requests, and counts it until the last has ended. An inline template is claimed before it is compiled. A GET of a set decodes only the rules that it passes, and one of a model does not compile it.

**Cost.** A search with a model or a stored template takes a lock twice, and a model in use counts both in its cache and as `requests`.

**Tests.** `AttachmentLeasesTest`, and `LimitsIT`.
