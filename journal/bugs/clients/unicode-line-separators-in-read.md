# `read` printed Unicode's line separators as they were

**Found by** an independent test, as a lead that it had no time for.

**How it showed.** A transaction with U+2028 or U+2029 was printed as text. A program that splits lines as Python's `splitlines` does would take it for two entries.

**Cause.** `printable` looked only for control characters, and these two are none.

**Fix.** Such text is printed in base64, also as a key or a topic in JSON. Marks of direction stay, since honest text has them and they end no line.

**Test.** `a_follower_sees_what_comes_later_and_binary_data_stays_on_one_line`.
