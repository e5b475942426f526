# A stuck gateway never paged at Prometheus's default interval

## How it showed
An independent test with outside services scraped a gateway with no validators once a minute. No alert was even pending after 255 s.

## Cause
`GatewayStuck` and `GatewayRefuses` took a rate over one minute, which needs two samples. The rules' own tests had a sample every 30 s.

## Fix
`GatewayStuck` compares the wait of the oldest payment, which needs no range, and also notices one stuck payment among others. `GatewayCannotPay` covers every other cause. No range is shorter than 150 s.

## Test
The last case of `gateway-alerts.test.yml`
