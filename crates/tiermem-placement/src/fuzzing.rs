//! The fuzz test of the stored placement history.

use tiermem_proto::AgingTime;

use crate::history::{DemotionCause, History};

#[test]
fn fuzz_placement_history() {
    let mut history = History::default();
    history.record_demotion(DemotionCause::Aging, AgingTime(2), AgingTime(1));
    tiermem_fuzz::fuzz_bytes(&[history.encode()], |input| {
        let Ok(mut history) = History::decode(input) else { return false };
        assert!(history.get_budget_time() <= history.residency_end);
        history.record_promotion(false, AgingTime(3));
        assert_eq!(History::decode(&history.encode()).unwrap(), history);
        true
    });
}
