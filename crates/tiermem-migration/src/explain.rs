//! Serves `Memory.Explain` from the view that the placement loop has.

use tiermem_placement::cost::compute_monthly_rent;
use tiermem_placement::explain_group;
use tiermem_proto::api::explain_response::{Part, PlannedMove};
use tiermem_proto::{AgingTime, GroupKey, Result, TtlTime, api};

use crate::description::{create_absent_group_error, describe_group};
use crate::leadership::Leadership;

impl Leadership {
    /// Explains the placement of `group` without touching it.
    pub fn explain_group(&self, group: &GroupKey) -> Result<api::ExplainResponse> {
        let (migrator, view) = (&self.engine.migrator, self.engine.take_view()?);
        let record = self.engine.get_group(&view.rows, group)?;
        let record = record.ok_or_else(|| create_absent_group_error(group))?;
        let access_time = self.get_last_access_time(group, &record);
        let eviction_time = migrator
            .store
            .dram
            .get_last_use_time(group)
            .map(|time| time + view.policy.hot_window());
        let context = match self.engine.claims.lock().contains(group) {
            true => view.get_context(),
            false => self.components.promoter.get_promotion_context(&view, &record),
        };
        let explanation =
            explain_group(&view.rows, group, &record, access_time, eviction_time, &context);
        let explanation = migrator.member.check_index(explanation)?;
        let compute_delay_us = |time: AgingTime| time.0.saturating_sub(view.now.0);
        let map = migrator.member.get_map();
        let ttl_time =
            map.convert_to_ttl_time(migrator.member.clock.estimate_bounds()?.earliest_us);
        let expiry_delay_us = Some(record.estimate_expiry_time(ttl_time))
            .filter(|time| *time != TtlTime::NEVER)
            .map(|time| time.0.saturating_sub(ttl_time.0));
        let precedes_expiry = |time: &AgingTime| {
            let delay_us = compute_delay_us(*time) as f64 / map.clock.scale.max(1.0);
            expiry_delay_us.is_none_or(|expiry_delay_us| delay_us < expiry_delay_us as f64)
        };
        let moves = explanation.moves.iter().filter(|(_, time)| precedes_expiry(time));
        let moves = moves.map(|(tier, time)| PlannedMove {
            tier: (*tier).into(),
            delay_us: compute_delay_us(*time),
        });
        let parts = explanation.parts.iter().map(|part| Part {
            tier: part.tier.into(),
            reason: part.reason.describe().0.into(),
            bytes: part.bytes,
            move_delay_us: Some(part.move_time)
                .filter(|time| *time != AgingTime::NEVER && precedes_expiry(time))
                .map(compute_delay_us),
        });
        let (reason, description) = explanation.reason.describe();
        let fastest = record.placement.requirement.fastest;
        let dram_bytes = migrator.store.dram.count_payload_bytes(group);
        Ok(api::ExplainResponse {
            stat: Some(describe_group(&migrator.store, group, &record, access_time)),
            reason: reason.into(),
            description: description.into(),
            monthly_cost: Some(compute_monthly_rent(&view.policy, record.usage, dram_bytes)),
            moves: moves.collect(),
            parts: parts.collect(),
            upload_delay_us: explanation.upload_time.filter(precedes_expiry).map(compute_delay_us),
            target: fastest.map(|(target, _)| target.into()),
            target_scope: fastest.map_or("", |(_, scope)| scope.get_name()).into(),
            expiry_delay_us,
        })
    }
}
