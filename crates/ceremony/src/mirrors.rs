//! Who serves reads (rule U2): a mirror's key, its `.mirror` file, and changes to a cluster file's list.
//!
//! The file names the mirror's node id, and its key signs all of it. So all who add the same files get the
//! same list, in whatever order they add them, and whoever carries a file cannot change its addresses.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidelog_core::codec::{self, fixed};
use tidelog_core::{
    Cluster, Digest, Excess, FileError, Hasher, Mirror, MirrorTable, Mirrors, Node, NodeId,
    Verifier, read_text, read_toml,
};
use tidelog_node::config::MirrorKey;
use tidelog_node::found::{cannot_write, create_mirror, edit_file, write_file};
use toml_edit::{Array, DocumentMut, value};

use crate::roster::Application;
use crate::signatures::{is_signed, sign};

/// Sets the signature of a `.mirror` file apart from all else that its key signs.
const NAMESPACE: &[u8] = b"tidelog/ceremony/1/mirror";
/// The highest id that a mirror's operator may choose. Charters count on from there, and need room to.
pub(crate) const HIGHEST_CHOSEN_ID: NodeId = NodeId(60_000);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct MirrorFile {
    #[serde(with = "fixed")]
    signature: [u8; 64],
    mirror: MirrorTable,
}

/// What enrolling a mirror has written.
pub struct EnrolledMirror {
    /// The public file, for all who hold a cluster file.
    pub file: PathBuf,
    /// Its `node.toml`.
    pub config: PathBuf,
}

/// A change to the list of mirrors.
#[derive(Default)]
pub struct MirrorChange {
    /// The `.mirror` files of the mirrors to add.
    pub add: Vec<PathBuf>,
    /// The names of those to take off the list first.
    pub remove: Vec<String>,
    /// The new `agree`, or 0 for none. It never changes unless it is named.
    pub agree: Option<u8>,
}

/// Makes `folder` a mirror of the cluster in `cluster_file`, with a copy of that file which lists it, and
/// writes its public file to `exchange`.
pub fn enrol_mirror(
    folder: &Path,
    exchange: &Path,
    cluster_file: &Path,
    node: Node,
) -> Result<EnrolledMirror, FileError> {
    let file = exchange.join(format!("{}.mirror", node.operator.name));
    let application = Application::of(&node.operator, &node.addresses);
    let settings = application.settings_for_new(folder, &file)?;
    let seed = rand::random();
    let key = MirrorKey::new(seed);
    let mirror = Mirror::new(node, key.public());
    let (text, _) = changed(cluster_file, vec![mirror.clone()], &MirrorChange::default())?;

    write_file(&folder.join(&settings.cluster), text)?;
    let config = create_mirror(folder, &settings, &key)?;
    let signature = sign(&seed, NAMESPACE, &codec::encode(&mirror));
    let text = toml::to_string(&MirrorFile { signature, mirror: mirror.into() });
    write_file(&file, text.map_err(|error| cannot_write(&file, error))?)?;
    Ok(EnrolledMirror { file, config })
}

/// Makes `change` in a cluster file, whole or not at all, and returns the list that it then has.
pub fn change_mirrors(cluster_file: &Path, change: &MirrorChange) -> Result<Mirrors, FileError> {
    let mut after = Mirrors::default();
    edit_file(cluster_file, || {
        let before = Cluster::load(cluster_file)?.mirrors;
        let added = change.add.iter().map(|path| load(path)).collect::<Result<_, _>>()?;
        let text;
        (text, after) = changed(cluster_file, added, change)?;
        Ok((after != before).then_some(text))
    })?;
    Ok(after)
}

/// What the holders of cluster files compare. It leaves out what may differ between their copies.
pub fn mirrors_fingerprint(mirrors: &Mirrors) -> Digest {
    let listed =
        Vec::from_iter(mirrors.nodes().map(|(node, key)| (node.id, &node.operator.name, *key)));
    Hasher::new(b"tidelog/mirrors/").bytes(&codec::encode(&(listed, mirrors.agree()))).finish()
}

/// The text of the cluster file at `path` after `change`, and its list. The text outside that list stays.
fn changed(
    path: &Path,
    added: Vec<Mirror>,
    change: &MirrorChange,
) -> Result<(String, Mirrors), FileError> {
    #[derive(Serialize)]
    struct Tables {
        #[serde(skip_serializing_if = "Vec::is_empty")]
        mirror: Vec<MirrorTable>,
    }

    let cluster = Cluster::load(path)?;
    if cluster.epoch() > 0 {
        let remedy = "use `tidelog charter enrol --mirror` and `tidelog charter draft`";
        return Err(FileError::new(
            path,
            "since the first handover, charters list the mirrors",
            remedy,
        ));
    }
    let mut list = Vec::from_iter(cluster.mirrors.iter().cloned());
    for name in &change.remove {
        let place = list.iter().position(|it| it.node.operator.name == *name);
        let remedy = "run this without flags to see the list";
        list.remove(
            place.ok_or_else(|| {
                FileError::new(path, format!("it lists no mirror {name:?}"), remedy)
            })?,
        );
    }
    for mirror in added {
        // Its addresses may have been edited since it was added.
        if !list
            .iter()
            .any(|it| (it.node.id, it.signing_key) == (mirror.node.id, mirror.signing_key))
        {
            if mirror.node.id > HIGHEST_CHOSEN_ID {
                let problem =
                    format!("the id {} would leave too few for later nodes", mirror.node.id);
                let remedy =
                    format!("enrol the mirror with an --id of at most {HIGHEST_CHOSEN_ID}");
                return Err(FileError::new(path, problem, remedy));
            }
            list.push(mirror);
        }
    }
    list.sort_by_key(|it| it.node.id);
    if let Some([holder, _]) = list.array_windows().find(|[one, next]| one.node.id == next.node.id)
    {
        let problem = format!("the id {} is that of {}", holder.node.id, holder.node.operator.name);
        return Err(FileError::new(
            path,
            problem,
            "enrol the new mirror with an --id that no node has ever had",
        ));
    }
    let mut former = cluster.former_mirrors.clone();
    former.extend(cluster.mirrors.nodes().map(|it| it.0.id));
    former.retain(|id| list.iter().flat_map(Mirror::nodes).all(|it| it.0.id != *id));
    let agree = change.agree.unwrap_or(cluster.mirrors.agree().unwrap_or(0) as u8);
    let mirrors = cluster
        .clone()
        .with_mirrors(list, agree)
        .map_err(|(problem, remedy)| FileError::new(path, problem, remedy))?
        .mirrors;
    let (founders, rules) = (cluster.charter(), cluster.committee.rules());
    let [before, after] = [&cluster.mirrors, &mirrors]
        .map(|it| Excess::beside(founders.terms(), it, &rules.payers, &rules.parties));
    after.within(before).map_err(|it| FileError::new(path, it, Excess::REMEDY))?;

    let text = read_text(path).map_err(|error| cannot_write(path, error))?;
    let mut document: DocumentMut = text.parse().map_err(|error| cannot_write(path, error))?;
    document.remove("mirror");
    match agree {
        0 => drop(document.remove("agree")),
        _ => document["agree"] = value(i64::from(agree)),
    }
    match former.is_empty() {
        true => drop(document.remove("former_mirrors")),
        false => {
            document["former_mirrors"] =
                value(Array::from_iter(former.iter().map(|id| i64::from(id.0))))
        }
    }
    let names = cluster.former_mirror_names.iter().chain(&change.remove);
    let names =
        Array::from_iter(names.filter(|it| mirrors.iter().all(|m| m.node.operator.name != **it)));
    match names.is_empty() {
        true => drop(document.remove("former_mirror_names")),
        false => document["former_mirror_names"] = value(names),
    }
    let tables = Tables { mirror: mirrors.iter().cloned().map(MirrorTable::from).collect() };
    let tables = toml::to_string(&tables).map_err(|error| cannot_write(path, error))?;
    let text = format!("{}\n\n{tables}", document.to_string().trim_end());
    Ok((format!("{}\n", text.trim_end()), mirrors))
}

/// The mirror in a `.mirror` file, if its key has signed that.
fn load(path: &Path) -> Result<Mirror, FileError> {
    let ask_again = "ask the mirror's operator for the file that `tidelog found mirror` wrote";
    let MirrorFile { signature, mirror } =
        read_toml(path, ask_again).map_err(|it| FileError { remedy: ask_again.into(), ..it })?;
    let mirror = Mirror::from(mirror);
    // The signature covers no shards.
    if !mirror.shards.is_empty()
        || !is_signed(&mirror.signing_key, NAMESPACE, &codec::encode(&mirror), &signature)
    {
        return Err(FileError::new(
            path,
            "it is not signed by its own key, or was changed since",
            ask_again,
        ));
    }
    Ok(mirror)
}
