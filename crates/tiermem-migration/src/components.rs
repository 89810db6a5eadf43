//! Creates the components of one led shard. Each owns the state of its tasks, and receives the
//! components that it calls.

use std::sync::Arc;

use crate::attempt::AttemptRunner;
use crate::compaction::Compactor;
use crate::dram_targets::TargetManager;
use crate::due::Demoter;
use crate::engine::Engine;
use crate::eviction::Evictor;
use crate::expiry::TtlManager;
use crate::housekeeping::Housekeeper;
use crate::override_copies::OverrideCopier;
use crate::pack_erasure::PackEraser;
use crate::pack_scrub::PackScrubber;
use crate::packs::PackCollector;
use crate::packs::orphans::PackRegistry;
use crate::promotion::Promoter;
use crate::rebuild::WarmCopyManager;
use crate::repair::Repairer;
use crate::touches::TouchRecorder;
use crate::upload::Uploader;

/// The components that the reconciler and the calls of clients use during one term.
pub(crate) struct Components {
    pub engine: Arc<Engine>,
    pub compactor: Arc<Compactor>,
    pub demoter: Arc<Demoter>,
    pub evictor: Arc<Evictor>,
    pub housekeeper: Arc<Housekeeper>,
    pub override_copier: Arc<OverrideCopier>,
    pub pack_collector: Arc<PackCollector>,
    pub pack_eraser: Arc<PackEraser>,
    pub pack_registry: Arc<PackRegistry>,
    pub pack_scrubber: Arc<PackScrubber>,
    pub promoter: Arc<Promoter>,
    pub repairer: Arc<Repairer>,
    pub target_manager: Arc<TargetManager>,
    pub touch_recorder: Arc<TouchRecorder>,
    pub ttl_manager: Arc<TtlManager>,
    pub warm_copy_manager: Arc<WarmCopyManager>,
}

impl Components {
    pub fn new(engine: Arc<Engine>) -> Self {
        let pack_registry = Arc::new(PackRegistry::new(engine.clone()));
        let housekeeper = Arc::new(Housekeeper::new(engine.clone()));
        let override_copier = Arc::new(OverrideCopier::new(engine.clone()));
        let uploader = Arc::new(Uploader::new(engine.clone(), pack_registry.clone()));
        let pack_scrubber = Arc::new(PackScrubber::new(engine.clone(), pack_registry.clone()));
        let ttl_manager = Arc::new(TtlManager::new(engine.clone(), override_copier.clone()));
        let attempt_runner = Arc::new(AttemptRunner::new(engine.clone(), uploader.clone()));
        let warm_copy_manager =
            Arc::new(WarmCopyManager::new(engine.clone(), attempt_runner.clone()));
        let evictor = Arc::new(Evictor::new(engine.clone(), attempt_runner.clone()));
        let demoter = Arc::new(Demoter::new(engine.clone(), attempt_runner.clone()));
        let promoter = Arc::new(Promoter::new(engine.clone(), attempt_runner.clone()));
        let pack_eraser = Arc::new(PackEraser::new(
            engine.clone(),
            attempt_runner.clone(),
            pack_registry.clone(),
            uploader.clone(),
        ));
        let repairer = Arc::new(Repairer::new(
            engine.clone(),
            attempt_runner.clone(),
            warm_copy_manager.clone(),
        ));
        let touch_recorder =
            Arc::new(TouchRecorder::new(engine.clone(), warm_copy_manager.clone()));
        let target_manager =
            Arc::new(TargetManager::new(engine.clone(), attempt_runner.clone(), promoter.clone()));
        let compactor =
            Arc::new(Compactor::new(engine.clone(), attempt_runner.clone(), repairer.clone()));
        let pack_collector = Arc::new(PackCollector::new(
            engine.clone(),
            compactor.clone(),
            pack_registry.clone(),
            uploader.clone(),
        ));
        Self {
            engine,
            compactor,
            demoter,
            evictor,
            housekeeper,
            override_copier,
            pack_collector,
            pack_eraser,
            pack_registry,
            pack_scrubber,
            promoter,
            repairer,
            target_manager,
            touch_recorder,
            ttl_manager,
            warm_copy_manager,
        }
    }
}
