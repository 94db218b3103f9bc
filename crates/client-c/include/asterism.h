// The Asterism client. docs/c-client.md is its manual. cbindgen generates this file.
//
// Any thread may call any function at any time, until `asterism_close`. After `fork`, the copies of a
// client share no random value, but only one process may go on using it and its stored state.
// If another thread was calling the client during the `fork`, the child gets those errors.

#ifndef ASTERISM_H
#define ASTERISM_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// What the application must do next.
enum AsterismActionKind
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : uint32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  // Poll again after `delay_ms`, or after any other call.
  ASTERISM_ACTION_KIND_WAIT,
  // Replace the stored state with `data`, atomically and durably, then call
  // `asterism_handle_save_result`. It contains secrets and plaintext measurements.
  ASTERISM_ACTION_KIND_SAVE_STATE,
  // Start a GET of the URL `text`, and keep polling. Pass its result on with `request_id`.
  ASTERISM_ACTION_KIND_SEND_GET,
  // The same for a POST with the body `data`.
  ASTERISM_ACTION_KIND_SEND_POST,
  // `report_count` reports are durable on the servers. A measurement outside a private metric's
  // sample counts too, because the sample is secret.
  ASTERISM_ACTION_KIND_ACKNOWLEDGED,
  // A measurement of the metric `text` was dropped. `data` is the reason, such as "Expired".
  ASTERISM_ACTION_KIND_DROPPED,
  // A step failed with the message `text`, and will be retried.
  ASTERISM_ACTION_KIND_FAILED,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum AsterismActionKind AsterismActionKind;
#else
typedef uint32_t AsterismActionKind;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// The client of one user profile.
typedef struct AsterismClient AsterismClient;

// Borrowed bytes. `data` may be null if `size` is 0.
typedef struct AsterismBytes {
  // The first byte.
  const uint8_t *data;
  // The number of bytes.
  size_t size;
} AsterismBytes;

// One action. Its bytes are valid until the same thread's next `asterism_poll_action` on this
// client, or until `asterism_close`.
typedef struct AsterismAction {
  // Selects the fields that apply.
  AsterismActionKind kind;
  // For `WAIT`.
  uint64_t delay_ms;
  // For `SEND_GET` and `SEND_POST`.
  uint64_t request_id;
  // For `ACKNOWLEDGED`.
  size_t report_count;
  // UTF-8, without a terminator.
  struct AsterismBytes text;
  // A state, a body or a reason.
  struct AsterismBytes data;
} AsterismAction;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Loads a client into `*client`. Returns null, or an error for `asterism_free_error`.
//
// `settings_json` is the output of `asterism client-config`.
// `state` is the last saved state, or empty. `has_saved_before` must come from a marker that is kept
// apart from the state, so that a lost state does not count as a new client.
//
// # Safety
//
// The byte ranges are readable during the call.
char *asterism_open(struct AsterismBytes settings_json,
                    struct AsterismBytes state,
                    bool has_saved_before,
                    struct AsterismClient **client);

// Like `asterism_open`, for an application's tests. The client never asks for a save or a request, and
// `asterism_list_pending` returns what a real one would report. `metrics_json` is an array of metric
// definitions, or the output of `asterism client-config`.
//
// # Safety
//
// `metrics_json` is readable during the call.
char *asterism_open_for_test(struct AsterismBytes metrics_json,
                             struct AsterismClient **client);

// Frees a client, which may be null. Changes that were not saved are lost.
void asterism_close(struct AsterismClient *client);

// Frees an error message, which may be null.
//
// # Safety
//
// `error` comes from this library, and is not used again.
void asterism_free_error(char *error);

// Queues a measurement with one UTF-8 value per attribute. It is durable after the next save.
// Returns null, or an error for `asterism_free_error`. It does not wait for another thread's call. An
// error other than one of its arguments, such as a full queue, then yields `FAILED` instead.
//
// # Safety
//
// `values` has `value_count` entries, and all byte ranges are readable during the call.
char *asterism_record(const struct AsterismClient *client,
                      struct AsterismBytes metric_name,
                      const struct AsterismBytes *values,
                      size_t value_count,
                      uint64_t now_ms);

// Adds `amount` to this epoch's `count` or `sum`, which is reported in the next epoch. `leading_values`
// has one value for each attribute but the last. Otherwise it is like `asterism_record`.
//
// # Safety
//
// `leading_values` has `value_count` entries, and all byte ranges are readable during the call.
char *asterism_add(const struct AsterismClient *client,
                   struct AsterismBytes metric_name,
                   const struct AsterismBytes *leading_values,
                   size_t value_count,
                   int64_t amount,
                   uint64_t now_ms);

// Like `asterism_record`, for this epoch's `max` or `last`, which is reported in the next epoch.
//
// # Safety
//
// `values` has `value_count` entries, and all byte ranges are readable during the call.
char *asterism_set(const struct AsterismClient *client,
                   struct AsterismBytes metric_name,
                   const struct AsterismBytes *values,
                   size_t value_count,
                   uint64_t now_ms);

// Returns the next action. Call it after every other call, until it returns `WAIT`. Every `now_ms`
// is the Unix time in milliseconds, which may be wrong or jump.
struct AsterismAction asterism_poll_action(const struct AsterismClient *client, uint64_t now_ms);

// Completes a `SAVE_STATE`. A failure yields `FAILED`, and the client sends nothing until a later
// save succeeds.
void asterism_handle_save_result(const struct AsterismClient *client,
                                 bool is_saved,
                                 uint64_t now_ms);

// Completes a request with its response, whatever its status. `retry_after` is that header, or empty.
//
// # Safety
//
// The byte ranges are readable during the call.
void asterism_handle_response(const struct AsterismClient *client,
                              uint64_t request_id,
                              uint16_t status,
                              struct AsterismBytes retry_after,
                              struct AsterismBytes body,
                              uint64_t now_ms);

// Completes a request that got no response, for example after a timeout.
//
// # Safety
//
// `reason` is readable during the call.
void asterism_handle_request_failure(const struct AsterismClient *client,
                                     uint64_t request_id,
                                     struct AsterismBytes reason,
                                     uint64_t now_ms);

// Completes a request of which no byte can have reached the server, because the name resolution, the
// connect or the TLS handshake failed. Its retry is then not delayed as a possible duplicate.
//
// # Safety
//
// `reason` is readable during the call.
void asterism_handle_connect_failure(const struct AsterismClient *client,
                                     uint64_t request_id,
                                     struct AsterismBytes reason,
                                     uint64_t now_ms);

// Returns whether the client still waits for this request. The application may abort any other.
bool asterism_is_request_needed(const struct AsterismClient *client, uint64_t request_id);

// Uploads the pending measurements without waiting for more, as before a shutdown.
void asterism_request_flush(const struct AsterismClient *client);

// Returns the number of measurements that are neither acknowledged nor dropped.
size_t asterism_count_pending(const struct AsterismClient *client);

// Returns the measurements that are not acknowledged yet, and the totals so far, for `asterism_free_list`.
// The list is a JSON array of objects with `metric_name`, `values` and `count`. A running count, sum
// or maximum also has its exact `aggregate_value`. A call during a save appears after the next poll.
char *asterism_list_pending(const struct AsterismClient *client);

// Like `asterism_list_pending`, for the measurements that were acknowledged in the current epoch.
char *asterism_list_sent(const struct AsterismClient *client, uint64_t now_ms);

// Frees a list, which may be null.
//
// # Safety
//
// `list` comes from this library, and is not used again.
void asterism_free_list(char *list);

// Stops or resumes collection. Stopping erases both lists and every secret with the next save. Use it for
// an opt-out: deleting the state instead would make the user a second client.
void asterism_set_enabled(const struct AsterismClient *client,
                          bool is_enabled);

// Returns whether collection is enabled, as it is for a new client.
bool asterism_is_enabled(const struct AsterismClient *client);

// Returns the PEM `root_certificates` of the settings, which are valid until `asterism_close`. If they
// are not empty, the application's HTTP client must trust them.
struct AsterismBytes asterism_get_root_certificates(const struct AsterismClient *client);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* ASTERISM_H */
