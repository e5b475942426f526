//! A proxy before a bucket answers in the bucket's place, and none of its answers is believed.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
};

use tidelog_store::{Archive, BucketArchive};

use crate::s3_server::{Objects, Request, bucket_at, serve};

const PAGES: [&str; 3] = ["<html><body><h1>Back soon</h1></body></html>", "Back soon", ""];

/// The kinds of request that succeed at `bucket`.
fn successes(bucket: &BucketArchive) -> Vec<&'static str> {
    let outcomes = [
        ("put", bucket.put("new", "value".into()).is_ok()),
        ("put_if_absent", bucket.put_if_absent("other", "value".into()).is_ok()),
        ("get", bucket.get("kept").is_ok()),
        ("list", bucket.list("").is_ok()),
        ("sizes", bucket.sizes("").is_ok()),
    ];
    outcomes.into_iter().filter_map(|(kind, is_ok)| is_ok.then_some(kind)).collect()
}

#[test]
fn no_page_of_a_proxy_passes_for_the_answer_to_any_request() {
    for (status, page) in [200, 404, 409, 412, 501].map(|it| PAGES.map(|page| (it, page))).concat()
    {
        let bucket = bucket_at(&serve(move |request| request.answer(status, page)));
        assert_eq!(successes(&bucket), [""; 0], "with {status} and {page:?}");
    }
}

#[test]
fn a_page_is_no_put_while_the_bucket_answers_all_else() {
    for page in PAGES {
        let objects = Objects::default();
        let bucket = bucket_at(&serve(move |request| match request.line().0 {
            "put" => request.answer(200, page),
            _ => objects.serve(request),
        }));
        assert_eq!(successes(&bucket), ["get", "list", "sizes"], "with {page:?}");
    }
}

#[test]
fn a_page_is_no_object_while_the_bucket_answers_all_else() {
    for page in PAGES {
        let (objects, is_down) = (Objects::default(), Arc::new(AtomicBool::new(false)));
        let shows_page = is_down.clone();
        let bucket = bucket_at(&serve(move |request| match request.line() {
            ("get", "/acme/tidelog/kept") if shows_page.load(Relaxed) => request.answer(200, page),
            _ => objects.serve(request),
        }));
        bucket.put("kept", "value".into()).unwrap();
        assert_eq!(bucket.get("kept").unwrap(), Some("value".into()));
        is_down.store(true, Relaxed);
        assert!(bucket.get("kept").is_err(), "with {page:?}");
    }
}

#[test]
fn no_answer_counts_after_a_redirect_even_to_another_bucket() {
    let objects = Objects::default();
    let elsewhere = serve(move |request| objects.serve(request));
    for status in [301, 302, 303, 307, 308] {
        let elsewhere = elsewhere.clone();
        let bucket = bucket_at(&serve(move |request: Request| {
            let location = format!("location: {elsewhere}{}", request.line().1);
            request.answer_with(status, &location, "");
        }));
        assert_eq!(successes(&bucket), [""; 0], "after {status}");
        let failure = bucket.get("kept").unwrap_err().to_string();
        assert!(failure.contains("redirected"), "{failure}");
    }
}

#[test]
fn a_put_is_read_back_only_if_its_answer_lacks_the_checksum() {
    let reads = Arc::new(AtomicU32::new(0));
    let (objects, counted) = (Objects::default(), reads.clone());
    let bucket = bucket_at(&serve(move |request| {
        counted.fetch_add((request.line().0 == "get").into(), Relaxed);
        match request.line() {
            ("put", "/acme/tidelog/encrypted") => request.answer(200, ""),
            ("get", "/acme/tidelog/encrypted") => request.answer(200, "value"),
            _ => objects.serve(request),
        }
    }));
    for (name, reads_so_far) in [("plain", 0), ("encrypted", 1)] {
        bucket.put(name, "value".into()).unwrap();
        assert_eq!(reads.load(Relaxed), reads_so_far);
    }
    assert!(bucket.put("encrypted", "another".into()).is_err());
}
