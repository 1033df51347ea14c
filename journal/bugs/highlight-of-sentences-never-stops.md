# Highlighting many sentences outlived its timeout

**Found by** an independent test of clients and their answers.

**How it showed.** A text of 10,000 sentences held a core for minutes after its client had left.

**Cause.** Each fragment made the JDK's sentence iterator step back, which takes time in proportion to the offset. Nothing could stop `Fragments`.

**Fix.** The iterator only goes forwards, and its boundaries are remembered. The search can be stopped at each sentence and fragment.

**Cost.** A bit for each character.

**Test.** `FragmentsTest`.
