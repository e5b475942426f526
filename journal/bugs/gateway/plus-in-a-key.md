# A paid key with a `+` was called unknown, and then cancelled

**Found by** an independent test against outside systems, run by a model.

**How it showed.** A key in base64 was paid. A client that leaves `+` unencoded, as RFC 3986 allows, then asked `GET /v1/transactions?key=…` and got 404. Its `DELETE` got `cancelled`. Both invite a second payment.

**Cause.** The query was parsed as a form, in which `+` is a space. So both answers were about another key.

**Fix.** A bare `+` in that query gets 400, as a bare slash in the path does. Reading it as itself would only have moved the bug to clients that encode a space as `+`. Topics keep the form's reading, which the manual now states, since the released Python package sends their spaces that way.

**Cost.** A client that writes a key's space as `+` must now write `%20`.

**Test.** `each_answer_names_its_key_and_a_path_that_a_proxy_has_decoded_is_refused`.
