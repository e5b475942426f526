//! Room for the receipts of a client's submissions.
//!
//! They share its budget for answers, which its slow reads can keep full for as long as they last.
//! So a receipt that finds no room there may take a small reserve, which no read can. Like any budget,
//! that grants a charge of any size while it is below its limit.

use std::sync::Arc;

use bytes::Bytes;
use tidelog_listener::{Budget, Charge};

/// The size of one client's reserve.
pub const RESERVE_BYTES: usize = 2 << 20;

/// The charge for a receipt that is being built, or waits to be handed over.
pub enum ReceiptRoom {
    Shared(Charge),
    Reserved(Charge),
}

impl ReceiptRoom {
    /// Waits for whichever has room first.
    pub async fn take(answers: &Arc<Budget>, reserve: &Arc<Budget>, bytes: usize) -> Self {
        tokio::select! {
            biased;
            charge = answers.charge(bytes) => Self::Shared(charge),
            charge = reserve.charge(bytes) => Self::Reserved(charge),
        }
    }

    pub fn shrink_to(&mut self, bytes: usize) {
        let (Self::Shared(charge) | Self::Reserved(charge)) = self;
        charge.shrink_to(bytes);
    }

    /// Makes `answer` ready for the listener, which charges it to the budget for answers. The reserve
    /// stays taken until it is written, or unread receipts could pile up through it without a bound.
    pub fn hand_over(mut self, answer: Bytes) -> Bytes {
        self.shrink_to(answer.len());
        match self {
            Self::Shared(_) => answer,
            Self::Reserved(charge) => charge.attach(answer),
        }
    }
}
