//! A seat that changes hands while a pipeline runs.

use std::time::Instant;

use tidelog_client::routing::{Command, Router};
use tidelog_core::ValidatorId;

#[test]
fn a_newcomer_does_not_serve_the_ban_of_the_liar_that_had_its_seat() {
    for is_replaced in [false, true] {
        let (now, home) = (Instant::now(), ValidatorId(3));
        let mut router = Router::roaming(now, home, 4, &mut rand::rng());
        router.lied(now, home);
        if is_replaced {
            router.seated(now, home);
        }
        let opens_home = |it: &Command| matches!(it, Command::Open(seat) if *seat == home);
        assert_eq!(router.poll(now).iter().any(opens_home), is_replaced);
    }
}
