//! Where client commands keep what must outlast them.

use std::path::PathBuf;

use tidelog_client::ProofStore;

/// `chosen`, or else the user's usual folder, if there is one.
pub fn folder(chosen: Option<PathBuf>) -> Option<PathBuf> {
    let set = |name| std::env::var_os(name).filter(|it| !it.is_empty()).map(PathBuf::from);
    let usual = set("XDG_STATE_HOME").or_else(|| Some(set("HOME")?.join(".local/state")));
    chosen.or(usual.map(|it| it.join("tidelog")))
}

/// That of the commands which have no flag for it.
pub fn usual() -> Option<PathBuf> {
    folder(std::env::var_os("TIDELOG_STATE").filter(|it| !it.is_empty()).map(PathBuf::from))
}

/// The handover proofs in the `chosen` folder, which may be a gateway's, or else in the usual one. A service may
/// have no `HOME`, and must not forget its proofs for that.
pub fn proofs(chosen: Option<PathBuf>) -> Option<ProofStore> {
    let at_home = || Some(std::env::home_dir().unwrap_or("/".into()).join(".local/state/tidelog"));
    chosen.or_else(usual).or_else(at_home).map(|folder| ProofStore(folder.join("handovers")))
}

/// The folder in there, or in a gateway's, for the progress of long looks back.
pub const MEMOS: &str = "memos";

/// The file in a gateway's folder that says which version of the PIN's file its HSM has refused.
pub const REFUSED_PIN: &str = "refused-pin";
