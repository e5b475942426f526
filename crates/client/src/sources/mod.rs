//! Reading from several sources, of which some lie, hang or lag. This is a pure state machine, with no clock
//! and no network. It decides whom to ask, and never what to believe: its caller verifies every answer.
//!
//! No timer can tell a thin link from a liar that trickles. So no request is given up for being slow. Another
//! source is asked as well, which is called *hedging*, and the two are compared:
//!
//! 1. Another source is asked when one fails, when nothing arrives, and now and then in any case (`pace`).
//! 2. The first verified answer is taken, whoever gives it.
//! 3. Of downloads that compete, the one that has got furthest stays, and another only while it is clearly quicker.
//! 4. Of streams that answer, the older stays unless it lags behind the younger.
//! 5. A read fails when nobody is left to ask or worth waiting for (`roster`), or nothing arrives for too long.

mod machine;
mod pace;
mod plan;
mod request;
mod roster;

pub use machine::{Action, Sources};
pub use plan::{Failure, Plan, Role};
