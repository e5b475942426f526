# Clients gave up an upload that was still moving

**Found by** an independent test of the clients.

**How it showed.** On a link of 96 kbit/s, `submit` gave up a payment of 950 KB after 30 s, and Python after 60 s. With a thin downlink, `submit --key` saved it but gave no receipt.
The changelog of 0.3.0 says that they wait, and no error named the way round. Nothing is lost: the outcome is reported as unknown, and a key pays once.

**Cause.** The ports renew their deadline for each 32 KiB. The clients had one deadline for a submission, which nothing renewed.

**Fix.** At first the errors only named the timeout, since each option had a flaw. Two of those flaws could be bounded.

| option | its flaw | what became of it |
| --- | --- | --- |
| Add time for each byte of the upload. | At the ports' lowest rate, a call with 950 KB to a hung server would outlast its timeout by 15 minutes. | It was not built. |
| Renew the deadline whenever the socket takes bytes. | The kernel or a proxy can take the whole upload at once, and each retry would renew it again. | `submit --key` and Python's `Gateway` do so. They keep the kernel's queue short, and make no retry once the first deadline has passed. |
| Have the server report what has arrived. | That is a new message, and a liar could stretch a call with it. | A validator does so, four times a second. It is believed for 1 s for each KB that it has been sent. |

**Cost.** A lying validator can put a timeout off by that much. A validator of 0.4.0 reports nothing, and the timeout then runs as before.

**Test.** `test_an_upload_that_is_still_moving_outlasts_the_timeout` and `submit_outlasts_its_timeout_while_its_payment_or_its_receipt_is_moving`.
