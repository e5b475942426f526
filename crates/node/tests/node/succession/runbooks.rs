//! Each runbook, with the power or the bucket cut after each write to a witness.

use super::*;

impl History {
    fn open(disk: &Disk) -> Store {
        let archive = Arc::new(FolderArchive::new(disk.files.clone()));
        Store::open(disk.files.clone(), archive, settings()).unwrap().0
    }

    /// Whether a start on `disk` would vote, with no operator and no recovery.
    fn trusts(&self, disk: &Disk) -> bool {
        self.gate().consult(&Self::open(&disk.snapshot())).is_ok_and(|it| {
            !it.is_lost
                && it.stamps.iter().all(|it| it.counter == 0 || disk.counters.contains(&it.counter))
        })
    }

    fn assert_trusts_only_the_newest(&self, case: &str) {
        assert!(self.trusts(&self.disk), "{case}: the newest disk needs a second command");
        let lacks_a_vote =
            |disk: &&Disk| self.last_vote.is_some_and(|it| !disk.counters.contains(&it.0));
        let mut older = self.backups.iter().filter(lacks_a_vote);
        assert!(!older.any(|it| self.trusts(it)), "{case}: an older disk votes");
    }

    fn destroy(&mut self, place: usize) -> &mut Self {
        self.places.lock().objects[place].clear();
        self
    }

    fn name(&mut self, place: usize) -> &mut Self {
        self.present = place;
        self
    }

    /// Keeps the witness in `place` as it is now, in the place 2, and goes on voting.
    fn copy_and_go_on(&mut self, place: usize) -> &mut Self {
        let copy = self.places.lock().objects[place].clone();
        self.places.lock().objects[2] = copy;
        self.backups.push(self.disk.snapshot());
        self.run(None);
        self
    }

    /// Repeats a `command` with one more put each time, until it succeeds.
    fn insist(&mut self, command: impl Fn(&Self) -> bool) -> &mut Self {
        let has_succeeded = (0..10).any(|puts| {
            self.places.lock().puts_left = Some(puts);
            command(self)
        });
        assert!(has_succeeded);
        self.places.lock().puts_left = None;
        self
    }

    fn say(&mut self, word: Appointment) -> &mut Self {
        assert!(self.awaits(&Self::open(&self.disk), &word), "{word:?} is refused");
        self.insist(|it| it.gate().appoint(word.clone()).is_ok())
    }

    fn say_gone(&mut self, place: usize) -> &mut Self {
        self.destroy(place).say(Appointment::Gone(site(place)))
    }

    fn say_moved(&mut self) -> &mut Self {
        self.insist(|it| {
            let (store, mut commit) = (Self::open(&it.disk), Commit::default());
            commit.bind();
            let last = *it.disk.counters.last().unwrap();
            it.gate().take_word(&store, last, &mut commit).is_ok() && store.commit(&commit).is_ok()
        })
    }
}

type Runbook = fn(&mut History) -> &mut History;

const RUNBOOKS: [(&str, Runbook); 11] = [
    ("a founding", |it| {
        (it.disk, it.backups, it.last_vote) = (Disk::founded(), Vec::new(), None);
        it.destroy(0).say(Appointment::First)
    }),
    ("a restart", |it| it),
    ("another witness", |it| it.name(1)),
    ("another name", |it| {
        it.has_second_name = true;
        it
    }),
    ("an emptied witness", |it| it.say_gone(0).say_moved()),
    ("a destroyed witness", |it| it.name(1).say_gone(0).say_moved()),
    ("an old copy of a destroyed witness", |it| {
        it.copy_and_go_on(0).name(2).say_gone(0).say_moved()
    }),
    ("a witness that was put back", |it| {
        it.copy_and_go_on(0).places.lock().objects.swap(0, 2);
        it.destroy(2).say_moved()
    }),
    ("a retired witness that was moved to another server", |it| {
        it.name(1).copy_and_go_on(0).copy_and_go_on(0).destroy(0).name(2)
    }),
    ("another witness right after the commands", |it| it.say_gone(0).say_moved().name(1)),
    ("another witness long after the commands", |it| {
        it.name(1).say_gone(0).say_moved().run(None);
        it.name(2)
    }),
];

#[test]
fn after_any_cut_in_any_runbook_the_newest_disk_votes_unaided_and_no_older_one_does() {
    for ((name, runbook), cuts) in RUNBOOKS.iter().flat_map(|it| (0..64).map(move |n| (it, n))) {
        let (mut history, cuts) = (History::new(0), [Some(cuts / 8), Some(cuts % 8), None]);
        runbook(&mut history).assert_trusts_only_the_newest(name);
        for puts in cuts {
            history.run(puts);
            history.disk.files.power_cut();
            history.assert_trusts_only_the_newest(&format!("{name}, with {puts:?} of {cuts:?}"));
        }
    }
}

#[test]
fn no_command_is_accepted_once_a_runbook_has_ended() {
    for (name, runbook) in RUNBOOKS {
        let mut history = History::new(0);
        runbook(&mut history).run(None);
        let store = History::open(&history.disk);
        for place in (0..3).map(site).chain([history.gate().site()]) {
            for word in [Appointment::Gone(place.clone()), Appointment::Former(place)] {
                assert!(!history.awaits(&store, &word), "{name}: {word:?}");
            }
        }
    }
}

#[test]
fn a_place_that_nothing_leads_to_is_not_declared_gone_while_a_start_waits_for_another() {
    let mut history = History::new(0);
    let store = History::open(&history.destroy(0).name(1).disk);
    let is_accepted = [0, 1, 2].map(|it| history.awaits(&store, &Appointment::Gone(site(it))));
    assert_eq!(is_accepted, [true, false, false]);
}

#[test]
fn refusing_commands_that_are_not_awaited_neither_stops_a_start_nor_lets_an_old_disk_vote() {
    for seed in 0..500 {
        println!("seed {seed}");
        let mut history = History { refuses_words: true, ..History::new(seed) };
        (0..60).for_each(|_| history.step());
    }
}
