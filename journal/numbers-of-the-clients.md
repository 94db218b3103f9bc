# Two numbers that a client reported wrongly

**Found by** an independent, model-run test.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The 32-bit float 128.1 was the maximum `128.10000610351563` in the Rust core, and `…62` in TypeScript, so a value stayed sealed | Between two shortest texts, Rust's `Display` rounds up, and ECMAScript takes the even one | The crate `ryu-js` formats the number | `number_between_two_shortest_texts_takes_the_even_one_like_ecmascript` |
| Python's `add` published -(2^53 - 1) for NaN | The clamp turned the float into an integer before its type was checked | `operator.index` comes first | `test_python_amount_must_be_an_integer` |
