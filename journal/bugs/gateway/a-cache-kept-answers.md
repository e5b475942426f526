# A cache kept answers, and gave them out as current

**Found by** an independent test of the clients, behind a stock Varnish.

**How it showed.** For two minutes, a read with `current=true` lacked a saved payment and still called itself current, and a paid key was 404. A dead gateway's `/readyz` stayed 200.

**Cause.** No answer had `Cache-Control`, and RFC 9111 then lets a cache keep 200, 404 and 410. Only requests with a token were spared.

**Fix.** The listener, which every answer of every port passes, sets `no-store`. The status page's own header is gone. Setting it route by route would have left the next route open.

**Test.** `no_cache_may_keep_an_answer_of_a_gateway_or_a_validator`. The script with Varnish passes too.
