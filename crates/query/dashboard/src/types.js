// The documents of the operator API. Only the type checker reads this file.

/** @typedef {"open" | "grace" | "closing" | "closed"} EpochState */
/** @typedef {{name: string, buckets?: object, boundaries?: number[]}} Attribute */
/** @typedef {{name: string, threshold: number, mode?: string, schedule?: string, aggregate?: string, attributes: Attribute[], lastEpoch?: number, annotations?: Annotations}} Metric */
/** @typedef {{clients: number, reports: number}} Counts */
/** @typedef {{min: number | null, max: number | null}} Interval */
/** @typedef {{min: number, max: number | null}} ClientBounds */
/** @typedef {Counts & {distinct_clients?: ClientBounds, estimated_clients?: number, standard_error?: number, is_lower_bound: boolean, share: Interval | null}} Figures */
/** @typedef {Figures & {value: string}} ValueCount */
/** @typedef {{description: string, owner: string, expires_ms: number | null}} Annotations */
/** @typedef {{percent: number, at_least: number | null, below: number | null}} Quantile */
/** @typedef {{min: number, max: number}} Bounds */
/** @typedef {{quantiles: Quantile[], mean: Bounds | null}} Statistics */
/** @typedef {{clients: ClientBounds, reports: ClientBounds}} Matching */
/** @typedef {{value: string | null, baseline: Bounds, treatment: Bounds, difference: Bounds, relative_difference: Bounds | null}} Outcome */
/** @typedef {{attribute: string, baseline: Matching & {value: string}, treatment: Matching & {value: string}, has_repeated_clients: boolean, outcomes: Outcome[]}} Comparison */
/** @typedef {"unknown" | "below_threshold" | "not_collected"} Absence */
/** @typedef {{metric_names: string[] | null, is_closed_only: boolean}} TokenScope */

/**
 * @typedef {object} EpochSummary
 * @property {number} epoch
 * @property {string} [schedule]
 * @property {string} period
 * @property {EpochState} state
 * @property {boolean} is_incomplete
 * @property {boolean} [is_stale]
 * @property {number} start_ms
 * @property {number} end_ms
 * @property {number} close_ms
 * @property {Period} [measured]
 */

/** @typedef {{period: string, start_ms: number, end_ms: number}} Period */
/** @typedef {{origin_s: number, length_s: number, grace_period_s: number}} Schedule */
/** @typedef {{current_epoch: number, epochs: EpochSummary[]}} EpochList */
/** @typedef {Record<"accepted" | "duplicate" | "counted" | "sealed" | "invalid", number>} ReportCounts */
/** @typedef {EpochSummary & {reports: ReportCounts, row_count: number}} EpochDocument */
/** @typedef {EpochSummary & {counts: (Figures & {change: Interval} | null)[], is_unavailable?: boolean, is_lower_bound: boolean, absence: Absence, unpublished_share: Interval | null, statistics?: Statistics}} TrendPoint */
/** @typedef {{values: string[], joined_metrics?: string[], points: TrendPoint[]}} Trend */
/** @typedef {{code: string, severity: "info" | "warning" | "critical", message: string, remedy: string}} Cause */
/** @typedef {{state: "healthy" | "degraded" | "critical", causes: Cause[]}} Health */

/** @typedef {{values: {value: string}[]}} ValueList */

/**
 * @typedef {object} ValuesPage
 * @property {EpochState} state
 * @property {boolean} is_incomplete
 * @property {boolean} [is_stale]
 * @property {string} attribute
 * @property {Figures | null} parent
 * @property {Absence} parent_absence
 * @property {Counts} revealed
 * @property {ClientBounds} [distinct_clients]
 * @property {Counts | null} sealed
 * @property {number | null} coverage
 * @property {number | null} max_coverage
 * @property {Omit<ReportCounts, "duplicate"> | null} metric_reports
 * @property {boolean} is_lower_bound
 * @property {Absence} absence
 * @property {Interval | null} unpublished_share
 * @property {number} value_count
 * @property {number} match_count
 * @property {ValueCount[]} values
 * @property {{buckets: {value: string, figures: Figures | null}[]} & Statistics} [histogram]
 * @property {Matching} [matching]
 * @property {{attributes: string[], is_contradicted: boolean}} [constancy]
 * @property {boolean} [has_hidden_rows]
 * @property {{population: string, population_clients: number, rate: Bounds}} [return_rate]
 * @property {string | null} next_cursor
 */

/**
 * @typedef {object} GroupStatus
 * @property {number | null} leader
 * @property {number[]} replicas
 * @property {number[]} healthy_replicas
 * @property {number} tolerated_failure_count
 */

/**
 * @typedef {object} NodeStatus
 * @property {{id: number, peer_address: string, zone: string, is_storage: boolean}} member
 * @property {boolean} is_up
 * @property {boolean} is_draining
 * @property {boolean} is_disk_failing
 * @property {number | null} clock_offset_ms
 * @property {number} available_disk_bytes
 * @property {number} backlog_bytes
 * @property {number} replica_count
 * @property {number} leader_count
 */

/**
 * @typedef {object} RelayStatus
 * @property {boolean} is_up
 * @property {{name: string, fault: string | null, has_single_copy: boolean, has_backlog: boolean, spool_usage_percent: number}} report
 * @property {string} role
 * @property {string} [zone]
 * @property {{is_synchronized: boolean, is_below_min_sources: boolean, waiting_envelope_count: number} | null} spool
 */

/**
 * @typedef {object} EpochStatus
 * @property {number} epoch
 * @property {EpochState} state
 * @property {boolean} is_incomplete
 * @property {number} tolerated_failure_count
 * @property {GroupStatus[]} shards
 * @property {"preparing" | "available" | "degraded" | "unavailable" | "lost"} availability
 * @property {"not_due" | "pending" | "confirmed"} deletion
 * @property {number[]} pending_deletions
 * @property {boolean} is_draining
 * @property {string[]} pending_relays
 */

/**
 * @typedef {object} ClusterStatus
 * @property {{schedule: Schedule, named_schedules?: (Schedule & {name: string})[]}} settings
 * @property {Health} health
 * @property {number} observer
 * @property {number} age_ms
 * @property {boolean} is_time_known
 * @property {number} cluster_time_ms
 * @property {number} current_epoch
 * @property {GroupStatus} metadata
 * @property {NodeStatus[]} nodes
 * @property {RelayStatus[]} relays
 * @property {boolean | null} can_upload
 * @property {EpochStatus[]} epochs
 */

export {};
