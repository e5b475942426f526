//! Complaints about one leader view at n = 4 (rule V2). Any honest timer may run out or not, and
//! the liar may complain to anybody or not. Honest complaints all arrive, in any order.

use stateright::{Checker, Model, Property};

const HONEST: usize = 3;
const LIAR: usize = HONEST;
const NOT_BY_LIARS: &str = "nobody leaves unless an honest timer has run out";
const TOGETHER: &str = "once one has left, all do";
const IN_TIME: &str = "once f + 1 honest timers have run out, all leave";

/// How many complaints a validator joins, and how many make it leave the view.
#[derive(Clone, Copy)]
struct Complaints {
    join: usize,
    leave: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    expired: [bool; HONEST],
    /// Whose complaints each has, its own included.
    heard: [[bool; HONEST + 1]; HONEST],
}

impl State {
    fn count(&self, who: usize) -> usize {
        self.heard[who].iter().filter(|it| **it).count()
    }

    fn left(&self, rule: &Complaints) -> usize {
        (0..HONEST).filter(|who| self.count(*who) >= rule.leave).count()
    }

    fn all_arrived(&self) -> bool {
        (0..HONEST).all(|from| self.heard.iter().all(|it| it[from] == self.heard[from][from]))
    }
}

impl Model for Complaints {
    type State = State;
    /// A complaint's receiver and sender. One from itself is its timer.
    type Action = (usize, usize);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let pairs = (0..HONEST).flat_map(|to| (0..=LIAR).map(move |from| (to, from)));
        actions.extend(
            pairs.filter(|&(to, from)| from == LIAR || from == to || state.heard[from][from]),
        );
    }

    fn next_state(&self, before: &State, (to, from): Self::Action) -> Option<State> {
        let mut state = before.clone();
        state.expired[to] |= from == to;
        state.heard[to][from] = true;
        state.heard[to][to] |= state.count(to) >= self.join;
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOT_BY_LIARS, |rule, it: &State| {
                it.left(rule) == 0 || it.expired.contains(&true)
            }),
            Property::always(TOGETHER, |rule, it: &State| {
                !it.all_arrived() || [0, HONEST].contains(&it.left(rule))
            }),
            Property::always(IN_TIME, |rule, it: &State| {
                let expired = it.expired.iter().filter(|it| **it).count();
                !it.all_arrived() || expired < 2 || it.left(rule) == HONEST
            }),
        ]
    }
}

fn broken(join: usize, leave: usize) -> Vec<&'static str> {
    let checker = Complaints { join, leave }.checker().spawn_bfs().join();
    let properties = [NOT_BY_LIARS, TOGETHER, IN_TIME];
    properties.into_iter().filter(|it| checker.discovery(it).is_some()).collect()
}

#[test]
fn joining_f_plus_one_complaints_and_leaving_with_q_keeps_validators_together() {
    assert_eq!(broken(2, 3), [""; 0]);
    assert_eq!(broken(1, 3), [NOT_BY_LIARS]);
    assert_eq!(broken(2, 2), [TOGETHER]);
    assert_eq!(broken(3, 3), [TOGETHER, IN_TIME]);
}
