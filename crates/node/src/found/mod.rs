//! Making a node's folder, from keys that were dealt here or come from `tidelog-ceremony`.

mod dealt;
mod folder;
mod mirrors;
mod payers;

pub use dealt::Dealt;
pub use folder::{NODE_FILE, cannot_write, create_validator, write_file};
pub use mirrors::create_mirror;
pub use payers::{AccountKeys, DealtPayers, PAYER_KEY_FILE, add_payers};
