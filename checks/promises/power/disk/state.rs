//! Files and folders that know what has been synced, and can lose the rest.

use std::collections::{BTreeMap, HashMap, HashSet};

/// A seeded source of choices. This program has no dependencies, so that `rustc` alone builds it.
pub struct Dice(pub u64);

impl Dice {
    fn below(&mut self, bound: usize) -> usize {
        self.0 = self.0.wrapping_add(0x9e3779b97f4a7c15);
        let z = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58476d1ce4e5b9);
        let z = (z ^ z >> 27).wrapping_mul(0x94d049bb133111eb);
        (z ^ z >> 31) as usize % bound
    }
}

/// An unsynced write, or a truncation if `new` is `None`, with what undoes it.
#[derive(Clone)]
struct Edit {
    at: usize,
    new: Option<Vec<u8>>,
    old: Vec<u8>,
    old_size: usize,
}

/// A file or a folder.
#[derive(Clone, Default)]
pub struct Node {
    pub mode: u32,
    pub path: String,
    pub born: u64,
    pub size: usize,
    /// Zeros follow, up to `size`.
    bytes: Vec<u8>,
    edits: Vec<Edit>,
    pub names: BTreeMap<String, u64>,
    durable_names: BTreeMap<String, u64>,
}

impl Node {
    pub fn new(mode: u32, born: u64) -> Self {
        Self { mode, born, ..Self::default() }
    }

    fn put(&mut self, at: usize, bytes: &[u8]) {
        if !bytes.is_empty() {
            self.bytes.resize(self.bytes.len().max(at + bytes.len()), 0);
            self.bytes[at..at + bytes.len()].copy_from_slice(bytes);
            self.size = self.size.max(at + bytes.len());
        }
    }

    fn resize(&mut self, size: usize) {
        self.bytes.truncate(size);
        self.size = size;
    }

    pub fn get(&self, at: usize, length: usize) -> Vec<u8> {
        let held = self.bytes.len();
        self.bytes[at.min(held)..at.saturating_add(length).min(held)].to_vec()
    }

    pub fn edit(&mut self, at: usize, new: Option<&[u8]>) {
        let (old, old_size) = (self.get(at, new.map_or(usize::MAX, <[u8]>::len)), self.size);
        self.edits.push(Edit { at, new: new.map(Vec::from), old, old_size });
        match new {
            Some(new) => self.put(at, new),
            None => self.resize(at),
        }
    }

    /// Undoes the unsynced edits, and then makes again what `loss` keeps of them.
    fn lose(&mut self, loss: &str, dice: &mut Dice) {
        let edits = std::mem::take(&mut self.edits);
        for Edit { at, new, old, old_size } in edits.iter().rev() {
            new.iter().for_each(|new| self.put(*at, &vec![0; new.len()]));
            self.put(*at, old);
            self.resize(*old_size);
        }
        let kept = match loss {
            "none" => 0,
            "prefix" => dice.below(edits.len() + 1),
            _ => edits.len(),
        };
        for (number, Edit { at, new, .. }) in edits.into_iter().take(kept).enumerate() {
            let fate = if loss == "some" { dice.below(6) } else { 0 };
            let Some(new) = new else {
                if fate < 3 {
                    self.resize(at);
                }
                continue;
            };
            let end = at + new.len();
            // The write is torn at a page, whole, zeros, garbage, torn by sectors, or gone.
            match fate {
                0 if number + 1 == kept && dice.below(2) == 0 => {
                    let page = (at + dice.below(new.len())) / 4096 * 4096;
                    self.put(at, &new[..page.saturating_sub(at)]);
                }
                0 | 1 => self.put(at, &new),
                2 => self.size = self.size.max(end),
                3 => self.put(at, &new.iter().map(|_| dice.below(256) as u8).collect::<Vec<_>>()),
                4 => {
                    for sector in (at / 512..end.div_ceil(512)).filter(|_| dice.below(4) > 0) {
                        let (from, to) = (at.max(sector * 512), end.min(sector * 512 + 512));
                        self.put(from, &new[from - at..to - at]);
                    }
                }
                _ => {}
            }
        }
    }
}

/// Names that change together: a folder, a name in it, and what that now stands for.
#[derive(Clone)]
struct Naming {
    changes: Vec<(u64, String, Option<u64>)>,
    precedes_a_sync: bool,
}

#[derive(Clone, Default)]
pub struct State {
    pub nodes: HashMap<u64, Node>,
    namings: Vec<Naming>,
}

impl State {
    fn apply(&mut self, naming: &Naming, is_durable: bool) {
        for (folder, name, target) in &naming.changes {
            let Some(folder) = self.nodes.get_mut(folder) else { continue };
            let names = if is_durable { &mut folder.durable_names } else { &mut folder.names };
            match target {
                Some(target) => names.insert(name.clone(), *target),
                None => names.remove(name),
            };
            let path = format!("{}/{name}", folder.path);
            target.and_then(|it| self.nodes.get_mut(&it)).map(|it| it.path = path);
        }
    }

    pub fn name(&mut self, changes: Vec<(u64, String, Option<u64>)>) {
        let naming = Naming { changes, precedes_a_sync: false };
        self.apply(&naming, false);
        self.namings.push(naming);
    }

    pub fn sync(&mut self, id: u64) {
        self.nodes.get_mut(&id).map(|it| it.edits.clear());
        for naming in std::mem::take(&mut self.namings) {
            if naming.changes.iter().any(|it| it.0 == id) {
                self.apply(&naming, true);
            } else {
                self.namings.push(Naming { precedes_a_sync: true, ..naming });
            }
        }
    }

    /// Makes everything durable.
    pub fn flush(&mut self) {
        self.nodes.values_mut().for_each(|it| it.edits.clear());
        std::mem::take(&mut self.namings).iter().for_each(|it| self.apply(it, true));
    }

    /// Cuts the power, and returns how many changes were at stake.
    pub fn lose(&mut self, loss: &str, dice: &mut Dice) -> usize {
        let namings = std::mem::take(&mut self.namings);
        let at_stake = namings.len() + self.nodes.values().map(|it| it.edits.len()).sum::<usize>();
        let committed = namings.iter().filter(|it| it.precedes_a_sync).count();
        let prefix = committed + dice.below(namings.len() - committed + 1);
        let mut stuck = HashSet::new();
        for (number, naming) in namings.iter().enumerate() {
            let mut names = naming.changes.iter().map(|it| (it.0, &it.1));
            let is_free = !names.clone().any(|it| stuck.contains(&it));
            if loss == "prefix" && number < prefix
                || loss == "some" && is_free && dice.below(2) == 0
            {
                self.apply(naming, true);
            } else {
                stuck.extend(&mut names);
            }
        }
        let (mut reached, mut next) = (HashMap::new(), vec![(1, String::new())]);
        while let Some((id, path)) = next.pop() {
            let Some(mut node) = self.nodes.remove(&id) else { continue };
            next.extend(
                node.durable_names.iter().map(|(name, id)| (*id, format!("{path}/{name}"))),
            );
            node.lose(loss, dice);
            (node.names, node.path) = (node.durable_names.clone(), path);
            reached.insert(id, node);
        }
        self.nodes = reached;
        at_stake
    }
}
