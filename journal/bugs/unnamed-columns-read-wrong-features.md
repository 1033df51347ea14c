# A model without names read the wrong features

**Found by** an independent test of relevance features.

**How it showed.** With features named `f1` and `f2`, a model whose trainer had no names read each column from the feature before it. Nearly every score was wrong, and nothing complained.

**Cause.** Each made-up name, such as `f1` or `Column_1`, was looked up by itself, and a feature of that name won over the position.

**Fix.** A whole model goes by name or by position (`Columns`). A saved XGBoost model and a LightGBM dump say which. An XGBoost dump shows only the names that its splits use, so one that fits both readings is refused. LightGBM's underscores for spaces are now understood too. A model that was stored wrongly stays so until it is stored again.

**Cost.** None.

**Test.** `RankingModelTest.aWholeModelGoesByNameOrByPosition`.
