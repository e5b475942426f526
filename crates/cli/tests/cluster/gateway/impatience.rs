//! An application hangs up on each read long before the gateway has looked back far enough.

use std::time::Duration;

use tidelog_api::{Page, ReadRequest, SubmitRequest, SubmitResponse};
use tidelog_core::{Payment, Position, Validity};
use tidelog_node::port::Tamper;
use tokio::sync::watch;

use super::harness::*;
use crate::earlier_log::EarlierLog;

/// Each of these is too large to share a page.
const PAGES: u8 = 16;
const PAGES_UNTIL_IT_HANGS_UP: usize = 4;
const RETRIES: usize = 100;

/// Serves looks back slowly, and counts their pages.
struct Slow(watch::Sender<usize>);

impl Tamper for Slow {
    fn submission(&self, _: &mut SubmitRequest) {}

    fn answer(&self, _: &mut SubmitResponse) {}

    fn read(&self, _: &mut ReadRequest) {}

    fn page(&self, request: &ReadRequest, _: &mut Page) {
        if request.until > 0 {
            std::thread::sleep(Duration::from_millis(100));
            self.0.send_modify(|pages| *pages += 1);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_retry_of_a_read_goes_on_where_the_last_was_left() {
    let (pages, mut served) = watch::channel(0);
    let mut log = EarlierLog::new();
    let validity = Validity::after(log.save(["first"]), Validity::LONGEST);
    let [repeated, new] =
        [b"1", b"2"].map(|key| Payment::new(validity, key, ["bob"], key).unwrap());
    log.save([repeated.bytes()]);
    (0..PAGES).for_each(|filler| _ = log.save([vec![filler; 600_000]]));
    let from = log.save([repeated.bytes()]);
    let paid = Position { slot: log.save([new.bytes()]), index: 0 };
    let (cluster, _stop) = tampered_in(log.cut_over(), Slow(pages));

    let (_gateway, app) = start_with(&cluster, 0, &["--via", "0", "--dir", "memos"]);
    for _ in 0..RETRIES {
        let enough = *served.borrow() + PAGES_UNTIL_IT_HANGS_UP;
        tokio::select! {
            (_, page) = insist(app.get(&format!("/v1/log?from={from}&current=true&unsigned=true"))) => {
                let entries = page["entries"].as_array().unwrap();
                return assert_eq!(Vec::from_iter(entries.iter().map(position)), [paid]);
            }
            _ = served.wait_for(|pages| *pages >= enough) => {}
        }
        // The gateway needs a moment to notice, as with any application that backs off.
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    panic!("{RETRIES} retries got no page");
}
