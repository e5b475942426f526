//! How a gRPC handler refuses a call.

use axum::response::{IntoResponse, Response};

use super::recorder::refuse;
use crate::Refusal;

/// A refusal before the first message.
pub struct Failed(pub Refusal);

impl<T: Into<Refusal>> From<T> for Failed {
    fn from(why: T) -> Self {
        Self(why.into())
    }
}

impl IntoResponse for Failed {
    fn into_response(self) -> Response {
        refuse(self.0, true)
    }
}
