//! What `--table` names in the database.

use std::str::FromStr;

const POSITION_SUFFIX: &str = "_position";
/// PostgreSQL cuts a longer name short, without an error.
const MAX_NAME_BYTES: usize = 63;

/// The names of the two tables, quoted for SQL.
#[derive(Clone)]
pub struct Names {
    pub rows: String,
    pub position: String,
    /// As the user has written it.
    given: String,
}

impl Names {
    /// The command line for a `step` of `export-tables` on these tables, as a remedy shows it.
    pub fn command(&self, step: &str) -> String {
        format!("`tidelog export-tables {step} --table {} --database …`", self.given)
    }

    /// The name of the function that does this `task` for the seal, without its schema and quotes.
    pub fn function(&self, task: &str) -> String {
        let (_, name) = self.given.split_once('.').unwrap_or(("", &self.given));
        format!("{name}_{task}")
    }
}

impl FromStr for Names {
    type Err = String;

    fn from_str(given: &str) -> Result<Self, String> {
        let most = MAX_NAME_BYTES - POSITION_SUFFIX.len();
        let plain = |part: &str| {
            (1..=most).contains(&part.len())
                && part.bytes().all(|it| matches!(it, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        };
        if !given.splitn(2, '.').all(plain) {
            return Err(format!(
                "write NAME or SCHEMA.NAME, each with up to {most} of a-z, 0-9 and _"
            ));
        }
        let name = given.replace('.', "\".\"");
        Ok(Self {
            rows: format!("\"{name}\""),
            position: format!("\"{name}{POSITION_SUFFIX}\""),
            given: given.into(),
        })
    }
}
