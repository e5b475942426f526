//! Who leads the leader views of an instance (rule V1).
//!
//! A decided cut names a later first leader, so that a quick one can stay. Liars could keep that
//! place among themselves. So the other leaders come from a rotation that nobody can influence,
//! and so do all leaders at the start of each term.

use tidelog_core::{BlockNumber, ValidatorId};

use crate::env::Env;
use crate::wire::Leaders;

/// In instances. W of each term go to leaders that may be far away, which by default is
/// under 1% of the time.
const TERM: u64 = 1024;

/// The leaders of `instance`, for which the cut W blocks earlier has `named` one.
pub(super) fn leaders(env: &Env, instance: BlockNumber, named: ValidatorId) -> Leaders {
    let from = |turn| (turn..).map(|turn| rotation(env.thresholds.n as u64, turn));
    let starts_term = instance.0 >= TERM && instance.0 % TERM < env.window();
    let (first, turn) = match starts_term {
        true => (None, instance.0 / TERM),
        // A failed leader is passed over for 2W instances (rule V2), and so a turn is as long.
        false => (Some(named), instance.0 / (2 * env.window())),
    };
    let mut leaders = first.into_iter().chain(from(turn).filter(|it| Some(*it) != first));
    std::array::from_fn(|_| leaders.next().expect("the rotation has no end"))
}

/// Every validator has one of any n turns in a row. The steps are long, because validators with
/// neighbouring numbers tend to belong to one firm.
fn rotation(n: u64, turn: u64) -> ValidatorId {
    let is_coprime =
        |step: &u64| (2..=*step).all(|it| !step.is_multiple_of(it) || !n.is_multiple_of(it));
    let step = ((3 * n).div_ceil(8)..n).find(is_coprime).expect("n − 1 is coprime to n");
    ValidatorId(((1 + turn % n * step) % n) as u16)
}
