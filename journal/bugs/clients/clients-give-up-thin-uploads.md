# Clients give up an upload that is still moving (open)

**Found by** an independent test of the clients.

**How it showed.** On a link of 96 kbit/s, `submit` gave up a payment of 950 KB after 30 s, and Python after 60 s. With a thin downlink, `submit --key` saved it but gave no receipt.
The changelog of 0.3.0 says that they wait, and no error named the way round. Nothing is lost: the outcome is reported as unknown, and a key pays once.

**Cause.** The ports renew their deadline for each 32 KiB. The clients have one deadline for a submission, which nothing renews.

**What was done.** The errors now name the timeout, and the Python README says that an upload must fit into it. The deadline stays.

| option | why not |
| --- | --- |
| Add time for each byte of the upload. | At the ports' lowest rate, a call with 950 KB to a hung server would outlast its timeout by 15 minutes. |
| Renew the deadline whenever the socket takes bytes. | The kernel or a proxy can take the whole upload at once, and each retry would renew it again, so a call might never end. |
| Have the server report what has arrived. | That is a new message in two APIs, and a liar could stretch a call with it. It was not built. |

**Test.** `test_an_upload_that_is_still_moving_outlasts_the_timeout` is expected to fail.
