# Behind a proxy, a key got another key's answer

## How it showed
An independent test with outside services put nginx before a gateway, with `proxy_pass http://gateway/;`. Paid keys with `//` in them were unknown, and the unpaid `acme//7` was saved, because `acme/7` was.

## Cause
With that last slash nginx decodes the path and merges slashes. The gateway took raw slashes for part of the key, and no answer said which key it was about.

## Fix
- Each answer about a key names it in the header `Tidelog-Key`. Python requires that of 200, 404, 410 and 422.
- `GET /v1/transactions?key=K` asks by the query, which proxies leave alone. Python uses it.
- A path with a raw slash in its key gets 400, which also protects applications that check no header.

A field in the body was the first plan. But an answer is promised to stay the same byte for byte, and we saw programs that compare it whole. The price is that the Python package needs a gateway of its own release, and that an application which did not encode its slashes must do so.

## Test
`each_answer_names_its_key_and_a_path_that_a_proxy_has_decoded_is_refused`, and `test_wrong_addresses.py`
