//! Keeps out web pages, which reach whatever the browser's machine reaches, loopback included.
//!
//! A page cannot know a token. But it needs none at an open port, and a browser presents a client
//! certificate whichever page asks. So a request without a token must pass these checks.

use std::net::IpAddr;

use axum::http::uri::Authority;
use axum::http::{HeaderValue, Request, Version, header};

/// Whether a browser says that it sends `request` for a page that this port did not serve.
pub fn is_from_another_origin<B>(request: &Request<B>) -> bool {
    let is_own = |origin: &HeaderValue| {
        let named = origin.to_str().ok().and_then(|origin| origin.split_once("://"));
        named.zip(host(request)).is_some_and(|((_, named), host)| named.eq_ignore_ascii_case(host))
    };
    // An image or a link has no `Origin`. `none` stands for an address that the user typed.
    let mut sites = request.headers().get_all("sec-fetch-site").iter();
    sites.any(|site| site != "same-origin" && site != "none")
        || !request.headers().get_all(header::ORIGIN).iter().all(is_own)
}

/// Whether `request`, which came in plain text, names a host that anybody could point at this
/// machine. That host's pages would pass for the port's own (DNS rebinding).
pub fn may_be_rebound<B>(request: &Request<B>) -> bool {
    let is_fixed = |host: Authority| {
        let name = host.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost") || name.parse::<IpAddr>().is_ok()
    };
    // Browsers speak HTTP/2 only over TLS.
    request.version() != Version::HTTP_2
        && host(request).is_some_and(|host| !host.parse().is_ok_and(is_fixed))
}

fn host<B>(request: &Request<B>) -> Option<&str> {
    let named = request.headers().get(header::HOST).map(|host| host.to_str().unwrap_or_default());
    named.or(request.uri().authority().map(Authority::as_str))
}
