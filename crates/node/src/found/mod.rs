//! Making a node's folder, from keys that were dealt here or come from `tidelog-ceremony`.

mod armor;
mod charter_file;
mod dealt;
mod folder;
mod mirrors;
mod newcomers;
mod payers;
mod view_keys;

pub use armor::Armored;
pub use charter_file::CharterFile;
pub use dealt::Dealt;
pub use folder::{NODE_FILE, cannot_write, create_validator, edit_file, write_file};
pub use mirrors::create_mirror;
pub(crate) use newcomers::{bind_mark, redeem_mark, remove_mark};
pub use newcomers::{create_newcomer, create_newcomer_with};
pub use payers::{AccountKeys, DealtPayers, PAYER_KEY_FILE, add_payers};
pub use view_keys::add_view_keys;
