# The defaults of the S3 client

## The problem

An independent review found that `AWS_ENDPOINT_URL_S3` beat the endpoint in `node.toml`, and that a bucket at 1 Mbps never took a pack. Both came from defaults of `object_store` 0.14,
so we read its builder, its client and its retries for others.

| the library | what followed | now |
| --- | --- | --- |
| keeps the endpoint, the region and the credentials under several names, with its own order among them | A variable beat an option. A session token of the machine's was sent with the file's key. | An option silences all variables on its subject. |
| takes an empty variable for a value | An empty `AWS_ENDPOINT_URL_S3` beat a good `AWS_ENDPOINT_URL`. | It counts as unset. |
| gives every request 30 s in all | A pack of 4 MB needed 1.1 Mbps. | A download ends on silence, and an upload's limit grows with its size. |
| deletes one object with the request for many | A server without that request deleted nothing. | A plain `DELETE`. |
| fails a conditional put that gets 501 | Such a server could not be claimed without an option. | A read before the put takes its place. |
| reports a missing bucket like a missing object | A mistyped name read as an empty archive, and would have read as a witness with no stamp. | An error. |
| lists a folder's marker as an object in that folder | A folder seemed to hold itself. | Left out. |
| logs each retry | A witness that is down would log every second. | Only its warnings are logged. |

Our own limit of 3 s to connect included the name's look-up, and a resolver repeats a lost query after 5 s. It is now 10 s.

## What did not work

The library's `read_timeout` looked like the whole answer to slow buckets. But its first period runs until the answer's headers, so it counts all of an upload as silence. Uploads therefore have a client of their own.
Their progress cannot be seen through the library, so an upload of 4 MB that hangs midway is given up only after 280 s. A server that hangs altogether still shows within 30 s, since the archive's owner is read before every put.
