//! What a browser sends for a web page.

use tidelog_node::port::{Port, PortConfig};

use super::raw::{client, listing, small_port};

/// The HTTP status, or the gRPC status if there is one.
async fn ask(port: &Port, method: &str, path: &str, headers: &[(&str, &str)]) -> u16 {
    let browser = reqwest::Client::builder().no_proxy().build().unwrap();
    let mut request =
        browser.request(method.parse().unwrap(), format!("http://{}{path}", port.address()));
    for (name, value) in headers {
        request = request.header(*name, *value);
    }
    let response = request.send().await.unwrap();
    let grpc = response.headers().get("grpc-status");
    grpc.map_or(response.status().as_u16(), |code| code.to_str().unwrap().parse().unwrap())
}

#[tokio::test]
async fn an_open_port_serves_no_page_of_another_origin() {
    let port = small_port(&PortConfig::default()).await.unwrap();
    let rebound = format!("evil.example:{}", port.address().port());
    let pages: [&[_]; 6] = [
        &[("origin", "http://evil.example")],
        &[("origin", "http://127.0.0.1:1")],
        &[("origin", "null")],
        &[("sec-fetch-site", "cross-site")],
        &[("sec-fetch-site", "same-site")],
        &[("host", &rebound), ("origin", &format!("http://{rebound}"))],
    ];
    for page in pages {
        for path in ["/v1/log", "/v1/head", "/v1/receipts/0/0", "/v1/cluster", "/metrics"] {
            assert_eq!(ask(&port, "GET", path, page).await, 403, "{path} {page:?}");
        }
        assert_eq!(ask(&port, "POST", "/v1/transactions", page).await, 403, "{page:?}");
        let denied = tonic::Code::PermissionDenied as u16;
        assert_eq!(ask(&port, "POST", "/tidelog.v1.Tidelog/Submit", page).await, denied);
    }
}

#[tokio::test]
async fn the_status_page_opens_from_a_link_and_gets_its_figures() {
    let port = small_port(&PortConfig::default()).await.unwrap();
    assert_eq!(ask(&port, "GET", "/", &[("sec-fetch-site", "cross-site")]).await, 200);
    let origin = format!("http://{}", port.address());
    let own = [("origin", &origin[..]), ("sec-fetch-site", "same-origin")];
    assert_eq!(ask(&port, "GET", "/v1/cluster", &own).await, 200);
    let typed = [("host", "localhost:7400"), ("sec-fetch-site", "none")];
    assert_eq!(ask(&port, "GET", "/v1/status", &typed).await, 200);
}

#[tokio::test]
async fn a_token_is_served_under_any_name() {
    let port = small_port(&listing([client("auditor")])).await.unwrap();
    let headers = [("host", "tidelog.example"), ("authorization", "Bearer auditor")];
    assert_eq!(ask(&port, "GET", "/v1/status", &headers).await, 200);
}
