//! Telling the bucket's own answers from those of a proxy before it (rule S9).
//!
//! A proxy can answer any request with a page of its own, under any status. So a status proves nothing,
//! and an answer counts only with what no such page has:
//!
//! | the answer | its proof |
//! | --- | --- |
//! | any | it comes from the address that was asked |
//! | a listing | it is S3's document for one |
//! | "no such object" | S3's code for that |
//! | an object | it begins like the store's files, or else a listing shows its size |
//! | "stored" | the checksum of what was sent, or else the object is read back |

use std::io;

use async_trait::async_trait;
use base64::prelude::{BASE64_STANDARD, Engine};
use http_body_util::BodyExt;
use md5::{Digest, Md5};
use object_store::{
    ClientOptions, Error, PutResult,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
        HttpService, ReqwestConnector,
    },
};
use tower_http::follow_redirect::RequestUri;
use url::Url;

/// More than any of S3's codes and regions has.
const LONGEST_CODE: usize = 64;

/// Makes the library's usual HTTP client, but for two things that the library would accept: an answer
/// after a redirect, and any page of XML or HTML as an empty listing. It also cuts each error down to its [`gist`].
#[derive(Debug)]
pub(super) struct StrictConnector;

#[derive(Debug)]
struct StrictClient(HttpClient);

impl HttpConnector for StrictConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(StrictClient(ReqwestConnector::default().connect(options)?)))
    }
}

#[async_trait]
impl HttpService for StrictClient {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.method() == "PUT" {
            add_checksum(&mut request).await?;
        }
        let refusal = |cause| HttpError::new(HttpErrorKind::Decode, cause);
        let asked = Url::parse(&request.uri().to_string());
        let (head, body) = self.0.execute(request).await?.into_parts();
        let answered = head.extensions.get().map(|RequestUri(uri)| Url::parse(&uri.to_string()));
        if answered.is_some_and(|answered| answered != asked) {
            return Err(refusal(not_the_bucket("the request was redirected")));
        }
        if !head.status.is_success() {
            let gist = gist(&String::from_utf8_lossy(&body.bytes().await?));
            return Ok(HttpResponse::from_parts(head, gist.into()));
        }
        let is_listing =
            asked.is_ok_and(|url| url.query_pairs().any(|(key, _)| key == "list-type"));
        if !is_listing {
            return Ok(HttpResponse::from_parts(head, body));
        }
        let page = body.bytes().await?;
        if !String::from_utf8_lossy(&page).contains("<ListBucketResult") {
            return Err(refusal(not_the_bucket("the answer is no listing")));
        }
        Ok(HttpResponse::from_parts(head, page.into()))
    }
}

/// A bucket with Object Lock takes no put without a checksum. Every server knows this one, while
/// some refuse the newer headers that the library can send.
async fn add_checksum(put: &mut HttpRequest) -> Result<(), HttpError> {
    let body = put.body().clone().collect().await?.to_bytes();
    let checksum = BASE64_STANDARD.encode(Md5::digest(body)).try_into();
    put.headers_mut().insert("content-md5", checksum.expect("base64 is a valid header"));
    Ok(())
}

/// The code of an error's `page`, and the region that it may name. The rest can echo the request with its credentials,
/// and the library quotes it in errors, which reach the log and every client's status.
fn gist(page: &str) -> String {
    let element = |name: &str| {
        let (open, close) = (format!("<{name}>"), format!("</{name}>"));
        let word = page.split_once(&open)?.1.split_once(&close)?.0;
        let is_word = word.chars().all(|it| it.is_ascii_alphanumeric() || ".-_".contains(it));
        (is_word && word.len() <= LONGEST_CODE).then(|| format!("{open}{word}{close}"))
    };
    ["Code", "Region"].into_iter().filter_map(element).collect()
}

pub(super) fn not_the_bucket(sign: &str) -> io::Error {
    io::Error::other(format!("{sign}: check the endpoint, and any proxy before the bucket"))
}

/// A missing bucket, and a proxy that has no route, answer with the same status as a missing object.
pub(super) fn proves_absence(error: &Error) -> bool {
    matches!(error, Error::NotFound { .. }) && error.to_string().contains("<Code>NoSuchKey</Code>")
}

/// Whether the server says that it lacks a feature, or the operator has said so of it. The library has
/// the server's answer only in its text.
pub(super) fn is_not_implemented(error: &Error) -> bool {
    let text = error.to_string();
    matches!(error, Error::NotImplemented { .. })
        || text.contains("501 Not Implemented") && text.contains("<Code>")
}

/// Whether the server asks for fewer requests. R2 and Google say 429, and Amazon has a code for it.
pub(super) fn is_throttled(error: &Error) -> bool {
    let text = error.to_string();
    text.contains("429 Too Many Requests") || text.contains("<Code>SlowDown")
}

/// Most servers tag an object with the MD5 of its bytes. Those that encrypt with managed keys do not.
pub(super) fn has_checksum_of(answer: &PutResult, bytes: &[u8]) -> bool {
    let checksum = hex::encode(Md5::digest(bytes));
    answer.e_tag.as_ref().is_some_and(|tag| tag.trim_matches('"').eq_ignore_ascii_case(&checksum))
}
