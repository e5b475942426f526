//! A gateway's pages, read from the scripted mirrors of the client library's tests.

#![allow(dead_code, reason = "the library's tests use the rest of the scripts")]

mod interruptions;
#[path = "../../../client/tests/answers/log.rs"]
mod log;
#[path = "../../../client/tests/answers/mirrors.rs"]
mod mirrors;
mod refutations;
#[path = "../../../core/tests/core/report.rs"]
mod report;
#[path = "../../../client/tests/answers/signed_log.rs"]
mod signed_log;
#[path = "../../../client/tests/answers/validator.rs"]
mod validator;
