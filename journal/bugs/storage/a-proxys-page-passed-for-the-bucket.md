# A proxy's page passed for the bucket's answer

## How it showed
An independent test put nginx before one S3 server that four validators shared. For a few seconds the server failed puts, and nginx answered with its maintenance page, either with status 200 or by a redirect.
The validators deleted the segments that they took for archived, and 27 of 310 saved transactions were gone. In another test, a proxy's 404 passed for "the witness has no stamp", and old disks voted.

## Cause
The S3 library goes by the status. It follows redirects, takes any 200 with an entity tag for a put, any 404 for a missing object, and any well-formed page for an empty listing. Only second copies of packs were read back.

## Fix
`BucketArchive` believes an answer only if it has something that a foreign page lacks. `archive/bucket_answers.rs` has the table. The fix is in the client, and not in thinning, so that spills, restored shares, the owner's name and the witness get it too.

| option | why not |
| --- | --- |
| Refuse `text/html`. | Pages also come as plain text, as JSON, or empty. |
| Require Amazon's `x-amz-request-id`. | Not every server sends it, and a page that is itself kept in a bucket has it. |
| Read every pack back. | A validator that only votes would download all its chunks a second time. |
| **Take the MD5 in the entity tag, and read back only without it.** | Chosen. MD5 guards against an accident here, and not against a forger. |
| Accept only objects that begin with the store's preamble. | A damaged `owner` could then never be told from a page, and so never be mended. **A listing that shows the same size** settles that. |

The library has no setting for redirects, and a client of our own would have to repeat all its options for proxies and certificates. So a redirect is still followed, but what comes back is refused.

## Cost
One MD5 for each put. A server whose tags are no checksums, as with SSE-KMS, has each object downloaded once. Reading a witness's stamp takes a listing too.
A server that redirects downloads, or says 404 without `NoSuchKey`, no longer works, and the alarm says why.

## Test
The store's `proxies.rs` tries each kind of request against pages with five statuses, and against five kinds of redirect. All five tests failed before the fix.
