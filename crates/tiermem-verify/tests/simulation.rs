//! A seeded slice of the simulation.

use tiermem_verify::simulation::run_seed;

fn run_seeds(seeds: std::ops::Range<u64>) {
    for seed in seeds {
        let summary = run_seed(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
        assert!(summary.commit_count >= 200, "seed {seed}: {summary:?}");
        assert!(summary.move_count > 0 && summary.fault_count > 0, "seed {seed}: {summary:?}");
    }
}

#[test]
fn first_seeds_keep_the_guarantees() {
    run_seeds(0..30);
}

#[test]
fn further_seeds_keep_the_guarantees() {
    run_seeds(30..60);
}

#[test]
fn seed_replays_exactly() {
    for seed in 1000..1005 {
        let first = run_seed(seed).unwrap();
        let second = std::thread::spawn(move || run_seed(seed).unwrap()).join().unwrap();
        assert_eq!(first, second, "seed {seed}");
    }
}
