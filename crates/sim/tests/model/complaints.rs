//! Complaints about one leader view at n = 4 (rule V2). Any honest timer may run out or not, and
//! the liar may tell anybody that it complains, or that it has left. Honest reports all arrive, in any order.

use stateright::{Checker, Model, Property};

const HONEST: usize = 3;
const LIAR: usize = HONEST;
const NOT_BY_LIARS: &str = "nobody leaves unless an honest timer has run out";
const TOGETHER: &str = "once one has left, all do";
const IN_TIME: &str = "once f + 1 honest timers have run out, all leave";

/// How many complaints a validator joins, how many make it leave the view, and how many that have
/// left it follows.
#[derive(Clone, Copy)]
struct Complaints {
    join: usize,
    leave: usize,
    follow: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    #[default]
    Content,
    Complains,
    Left,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    expired: [bool; HONEST],
    /// How far each knows everybody to be, itself included.
    heard: [[Stage; HONEST + 1]; HONEST],
}

impl State {
    fn count(&self, who: usize, stage: Stage) -> usize {
        self.heard[who].iter().filter(|it| **it >= stage).count()
    }

    fn left(&self) -> usize {
        (0..HONEST).filter(|who| self.heard[*who][*who] == Stage::Left).count()
    }

    fn all_arrived(&self) -> bool {
        (0..HONEST).all(|from| self.heard.iter().all(|it| it[from] == self.heard[from][from]))
    }
}

impl Model for Complaints {
    type State = State;
    /// A report's receiver, sender and content. One from itself is its timer.
    type Action = (usize, usize, Stage);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (to, from) in (0..HONEST).flat_map(|to| (0..=LIAR).map(move |from| (to, from))) {
            let furthest = match from {
                LIAR => Stage::Left,
                _ if from == to => Stage::Complains,
                _ => state.heard[from][from],
            };
            let stages = [Stage::Complains, Stage::Left].into_iter().filter(|it| *it <= furthest);
            actions.extend(stages.map(|stage| (to, from, stage)));
        }
    }

    fn next_state(&self, before: &State, (to, from, stage): Self::Action) -> Option<State> {
        let mut state = before.clone();
        state.expired[to] |= from == to;
        state.heard[to][from] = stage.max(state.heard[to][from]);
        if state.count(to, Stage::Complains) >= self.join {
            state.heard[to][to] = Stage::Complains.max(state.heard[to][to]);
        }
        if state.count(to, Stage::Complains) >= self.leave
            || state.count(to, Stage::Left) >= self.follow
        {
            state.heard[to][to] = Stage::Left;
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOT_BY_LIARS, |_, it: &State| {
                it.left() == 0 || it.expired.contains(&true)
            }),
            Property::always(TOGETHER, |_, it: &State| {
                !it.all_arrived() || [0, HONEST].contains(&it.left())
            }),
            Property::always(IN_TIME, |_, it: &State| {
                let expired = it.expired.iter().filter(|it| **it).count();
                !it.all_arrived() || expired < 2 || it.left() == HONEST
            }),
        ]
    }
}

fn broken(join: usize, leave: usize, follow: usize) -> Vec<&'static str> {
    let checker = Complaints { join, leave, follow }.checker().spawn_bfs().join();
    let properties = [NOT_BY_LIARS, TOGETHER, IN_TIME];
    properties.into_iter().filter(|it| checker.discovery(it).is_some()).collect()
}

#[test]
fn joining_f_plus_one_complaints_and_leaving_with_q_keeps_validators_together() {
    assert_eq!(broken(2, 3, 2), [""; 0]);
    assert_eq!(broken(1, 3, 2), [NOT_BY_LIARS]);
    assert_eq!(broken(2, 2, 2), [TOGETHER]);
    assert_eq!(broken(3, 3, 2), [TOGETHER, IN_TIME]);
    assert_eq!(broken(2, 3, 1), [NOT_BY_LIARS]);
}
