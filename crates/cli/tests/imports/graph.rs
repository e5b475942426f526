//! Which file of a crate uses which, found by parsing it.
//!
//! A file uses another if it imports or names something that the other defines. Re-exports are
//! followed to the definition, and are no use themselves. Comments and test modules do not count.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use proc_macro2::{TokenStream, TokenTree};
use syn::visit::{self, Visit};
use syn::{Item, UseTree, Visibility};

/// The segments of a path. That of a module starts below the crate's root.
type Segments = Vec<String>;

#[derive(Default)]
pub struct Module {
    /// Relative to `src`.
    pub file: String,
    /// Every identifier in its code.
    pub words: BTreeSet<String>,
    /// Each name that a `use` brings in, with its path. That of a glob is `*`.
    imports: Vec<(String, Segments)>,
    /// The paths of its private imports, and those in its code.
    mentions: Vec<Segments>,
    defines: BTreeSet<String>,
}

pub struct Crate {
    src: PathBuf,
    pub modules: BTreeMap<Segments, Module>,
}

/// What a path names: a module of the crate, or an item in one.
enum Target {
    Module(Segments),
    ItemIn(Segments),
}

impl Crate {
    pub fn parse(src: &Path) -> Self {
        let mut parsed = Self { src: src.to_owned(), modules: BTreeMap::new() };
        let root = if src.join("lib.rs").exists() { "lib.rs" } else { "main.rs" };
        parsed.add_file(Vec::new(), root.into());
        parsed
    }

    /// Each pair of a file and another that it uses.
    pub fn uses(&self) -> BTreeSet<(&str, &str)> {
        let mut uses = BTreeSet::new();
        for (at, module) in &self.modules {
            for path in &module.mentions {
                let defining = match self.resolve(at, path, 0) {
                    Some(Target::ItemIn(defining)) => defining,
                    Some(Target::Module(all)) if path.last().is_some_and(|it| it == "*") => all,
                    _ => continue,
                };
                uses.insert((&*module.file, &*self.modules[&defining].file));
            }
        }
        uses.retain(|(from, to)| from != to);
        uses
    }

    fn add_file(&mut self, at: Segments, file: String) {
        let text = std::fs::read_to_string(self.src.join(&file)).expect(&file);
        self.add_module(at, file, &syn::parse_file(&text).unwrap().items);
    }

    fn add_module(&mut self, at: Segments, file: String, items: &[Item]) {
        let mut module = Module { file: file.clone(), ..Module::default() };
        for item in items {
            let Item::Mod(child) = item else {
                module.defines.extend(name_of(item));
                module.visit_item(item);
                continue;
            };
            let at = [&at[..], &[child.ident.to_string()]].concat();
            let (plain, folder) = (at.join("/") + ".rs", at.join("/") + "/mod.rs");
            match &child.content {
                _ if child.attrs.iter().any(is_for_tests) => {}
                Some((_, items)) => self.add_module(at, file.clone(), items),
                None if self.src.join(&plain).exists() => self.add_file(at, plain),
                None => self.add_file(at, folder),
            }
        }
        self.modules.insert(at, module);
    }

    /// `None` for what is not of this crate. `depth` ends the search among imports of each other.
    fn resolve(&self, from: &Segments, path: &[String], depth: usize) -> Option<Target> {
        let mut at = from.clone();
        for segment in path {
            match &**segment {
                "crate" => at.clear(),
                "super" => _ = at.pop()?,
                "self" | "*" => {}
                name => match self.look_up(&at, name, depth)? {
                    Target::Module(module) => at = module,
                    item => return Some(item),
                },
            }
        }
        Some(Target::Module(at))
    }

    fn look_up(&self, at: &Segments, name: &str, depth: usize) -> Option<Target> {
        let (module, child) = (&self.modules[at], [&at[..], &[name.into()]].concat());
        if self.modules.contains_key(&child) {
            return Some(Target::Module(child));
        }
        if module.defines.contains(name) {
            return Some(Target::ItemIn(at.clone()));
        }
        module.imports.iter().filter(|_| depth < 8).find_map(|(imported, path)| match &**imported {
            "*" if path[0] != name => {
                self.resolve(at, &[&path[..], &[name.into()]].concat(), depth + 1)
            }
            _ if imported == name => self.resolve(at, path, depth + 1),
            _ => None,
        })
    }
}

impl Module {
    fn import(&mut self, before: &[String], tree: &UseTree, is_private: bool) {
        let then = |segment: &dyn ToString| [before, &[segment.to_string()]].concat();
        let (name, path) = match tree {
            UseTree::Path(it) => return self.import(&then(&it.ident), &it.tree, is_private),
            UseTree::Group(it) => {
                return it.items.iter().for_each(|tree| self.import(before, tree, is_private));
            }
            UseTree::Name(it) if it.ident == "self" => {
                (before[before.len() - 1].clone(), before.into())
            }
            UseTree::Name(it) => (it.ident.to_string(), then(&it.ident)),
            UseTree::Rename(it) => (it.rename.to_string(), then(&it.ident)),
            UseTree::Glob(_) => ("*".into(), then(&"*")),
        };
        self.words.extend(path.clone());
        self.mentions.extend(is_private.then(|| path.clone()));
        self.imports.push((name, path));
    }

    /// `syn` leaves the inside of a macro call as tokens, so paths are picked out of those.
    fn scan(&mut self, tokens: TokenStream) {
        let (mut path, mut colons) = (Vec::new(), 0);
        for token in tokens {
            match token {
                TokenTree::Punct(punct) if punct.as_char() == ':' => {
                    colons += 1;
                    continue;
                }
                TokenTree::Ident(ident) => {
                    if colons != 2 {
                        self.mention(std::mem::take(&mut path));
                    }
                    self.words.insert(ident.to_string());
                    path.push(ident.to_string());
                }
                TokenTree::Group(group) => self.scan(group.stream()),
                _ => {}
            }
            colons = 0;
        }
        self.mention(path);
    }

    /// A lone lower-case word is a local variable, or else was imported and is counted there.
    fn mention(&mut self, path: Segments) {
        if path.len() > 1 || path.iter().any(|word| word.starts_with(char::is_uppercase)) {
            self.mentions.push(path);
        }
    }
}

impl Visit<'_> for Module {
    fn visit_item_use(&mut self, item: &syn::ItemUse) {
        self.import(&[], &item.tree, matches!(item.vis, Visibility::Inherited));
    }

    fn visit_path(&mut self, path: &syn::Path) {
        self.mention(path.segments.iter().map(|segment| segment.ident.to_string()).collect());
        visit::visit_path(self, path);
    }

    fn visit_ident(&mut self, ident: &syn::Ident) {
        self.words.insert(ident.to_string());
    }

    fn visit_token_stream(&mut self, tokens: &TokenStream) {
        self.scan(tokens.clone());
    }
}

fn is_for_tests(attribute: &syn::Attribute) -> bool {
    let list = attribute.meta.require_list();
    list.is_ok_and(|list| list.path.is_ident("cfg") && list.tokens.to_string() == "test")
}

fn name_of(item: &Item) -> Option<String> {
    let ident = match item {
        Item::Const(it) => &it.ident,
        Item::Enum(it) => &it.ident,
        Item::Fn(it) => &it.sig.ident,
        Item::Macro(it) => it.ident.as_ref()?,
        Item::Static(it) => &it.ident,
        Item::Struct(it) => &it.ident,
        Item::Trait(it) => &it.ident,
        Item::Type(it) => &it.ident,
        _ => return None,
    };
    Some(ident.to_string())
}
