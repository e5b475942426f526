//! Tidelog's validators on a seeded network, clock and disk, and the lies they must survive.
