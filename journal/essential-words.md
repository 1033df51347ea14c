# Essential words, and functions over common words

Two kinds of ranked search scored far more documents than they had to. Figures are of a virtual Zen 5 under a load average of 40 to 100. Builds ran [side by side in one rig](first-touches.md#method), once, and gave the same answers.

## A word in many clauses

On the heavy mix, scoring formulas took 15% of the process, most of it in `many_fields` and `whole_page`. Those have a word in five fields with a `tie_breaker`, and again in two bonuses.
`CompetitiveCondition` asks what each clause must score if all others give their most. A bonus for the title could always make up for a missing title, so nothing was ruled out. Most matches have the word only in their description.

| Option | Verdict |
|---|---|
| A tighter rule for `dis_max` with a tie breaker | Not built. On paper it prunes the five fields, and the bonus then undoes that |
| Score the rare words first, and drop hopeless documents before the common ones | Not built. It works the formula out twice for every match, and that was a fifth of the scoring |
| **Leave out the commonest words while the formula of their highest scores stays under the page's last** | Chosen. It is MaxScore for any formula. A contender must have one of the other words, which then lead the scan |

Under several functions the page's last score says little about the words. There the same split, at two fifths of the highest score, gives each document one of two bounds in place of one for all.

| ms of a search thread, or % of the process | Before | After | By |
|---|---|---|---|
| `many_fields` | 3.45 | 3.01 | Essential words, and sums that skip absent parts |
| `whole_page` | 7.95 | 7.06 | The two bounds, those sums, and the next row |
| `cardinality` | 2.2% | 1.2% | Hashes are read in a loop of their own, and memory is charged once a batch |
| Finding a fuzzy word's neighbours | 3.2% | 1.7% | The candidates' bytes are fetched before any is compared |
| The formulas' own arithmetic | 2.9% | 2.4% | |
| All 17 kinds, the whole process | 3.08 | 2.98 | |

**We expected `many_fields` to halve.** A word's highest score is that of an endless frequency, and real hits get about half of it. So the description often stays essential, and it always does where few titles match.
The next step is a real bound for each term, from its impacts.

## Functions over common words

With half of the text as OR and a fifth under `field_value_factor`, one search in 800 took 70 to 160 ms on 31M listings. Together they were 6% of the search threads. The planner gave them to `hits.top_scores`, which reads each candidate's value from the file.

| ms of the search threads | As before | **Scan under any function** | Scan every ranked search |
|---|---|---|---|
| That traffic on 31M listings | 2.00 | 1.86 | 1.80 |
| Standard text on 2M, which repeats; which never does | 0.75; 1.01 | The same plan | 0.84; 1.15 |
| The same under a function of the price; of the stock | 3.47; 1.63 | 2.48; 1.92 | |

The middle column's first figure also had shorter lists of matches, which [gained nothing](first-touches.md#what-gained-nothing) elsewhere. Plain words keep their passes, since the standard traffic would lose an eighth.
A function of a field with a narrow spread, as the stock is, now costs a sixth more. We took that for the tail's sake.

## What stands in the way

A third of that OR traffic is faceted searches with 100,000 to millions of matches, at 20 to 50 ns each. Reading their rows is 12% of the process.
Counting only what a rare word adds to a common word's kept count would spare that. But a kept count has only the commonest terms, and the rare word's brands are seldom among them.
