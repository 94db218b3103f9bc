# Equal maximums got different labels

**Found by** an independent, model-run test.

**Symptom.** For the maximum 7.0, Python sent `7.0` and TypeScript `7`. Two clients at a threshold of 2 published nothing.

**Cause.** The cores parsed the number, but reported the caller's text, which each language formats differently.

**Fix.** Both cores report the first declared label that equals the number, or else its text in ECMAScript's notation. That notation keeps the TypeScript client's labels.

**Tests.** The shared scenario "a maximum has one text, whatever the notation of its call", and `maximum_is_reported_as_the_label_that_equals_its_number` in both cores.

**Cost.** While an application's old and new builds both run, `7.0` and `7` are still two rows.
