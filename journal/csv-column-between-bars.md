# A valid CSV file with bars around a column was refused

**Found by** a model-run check of the CSV input.

**Symptom.** A comma-separated file whose first or last column was `|tags|`, with values such as `|x|`, was refused for a stray delimiter.

**Cause.** The check for another delimiter at the ends of the lines did not consider the other end of that cell.

**Fix.** A character that encloses a cell's text belongs to that cell.

**Test.** `saved_variants_give_the_same_rows`.

**Cost.** If that column is an attribute, its values keep their bars.
