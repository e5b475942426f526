//! The pages that tests follow. They are read at run time, so that editing one recompiles nothing.

use std::fs;

/// A page of the manual, by its path below `docs/`.
#[derive(Clone, Copy)]
pub struct Page(pub &'static str);

impl Page {
    pub fn text(self) -> &'static str {
        let path = format!("{}/../../docs/{}", env!("CARGO_MANIFEST_DIR"), self.0);
        fs::read_to_string(&path).expect(&path).leak()
    }
}

impl AsRef<str> for Page {
    fn as_ref(&self) -> &str {
        self.text()
    }
}
