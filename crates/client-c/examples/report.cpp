// Reports one measurement, with libcurl for HTTP and a directory for the state.
//
//   report SETTINGS_FILE PROFILE_DIRECTORY METRIC VALUE...

#include <curl/curl.h>
#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <iterator>
#include <map>
#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "asterism.h"

namespace {

constexpr long kRequestTimeoutMs = 30'000;
constexpr size_t kMaxResponseBytes = 1 << 20;

AsterismBytes ToBytes(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

std::string_view ToText(AsterismBytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data), bytes.size};
}

uint64_t ReadUnixMs() {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::milliseconds>(now).count();
}

void CheckError(char* error) {
  const std::unique_ptr<char, decltype(&asterism_free_error)> owner(error, asterism_free_error);
  if (error) throw std::runtime_error(error);
}

std::string ReadFile(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) throw std::runtime_error("cannot read " + path.string());
  return {std::istreambuf_iterator<char>(file), {}};
}

// One profile's state. The lock keeps a second process from using the same secret.
class Store {
 public:
  explicit Store(std::filesystem::path directory) : directory_(std::move(directory)) {
    std::filesystem::create_directories(directory_);
    descriptor_ = open(directory_.c_str(), O_RDONLY);
    if (flock(descriptor_, LOCK_EX | LOCK_NB) != 0)
      throw std::runtime_error("cannot lock " + directory_.string());
  }
  ~Store() { close(descriptor_); }

  bool HasSavedBefore() const { return std::filesystem::exists(directory_ / "initialized"); }

  std::string LoadState() const {
    return std::filesystem::exists(directory_ / "state") ? ReadFile(directory_ / "state") : "";
  }

  bool SaveState(std::string_view state) const {
    return ReplaceFile("state", state) && (HasSavedBefore() || ReplaceFile("initialized", ""));
  }

 private:
  bool ReplaceFile(const char* name, std::string_view content) const {
    const int file = openat(descriptor_, "temporary", O_WRONLY | O_CREAT | O_TRUNC, 0600);
    const auto size = static_cast<ssize_t>(content.size());
    const bool is_written = write(file, content.data(), content.size()) == size && fsync(file) == 0;
    return close(file) == 0 && is_written &&
           renameat(descriptor_, "temporary", descriptor_, name) == 0 && fsync(descriptor_) == 0;
  }

  std::filesystem::path directory_;
  int descriptor_;
};

// Concurrent requests, because the client hedges a slow one. They share their connections.
class Network {
 public:
  explicit Network(AsterismClient* client) : client_(client), multi_(curl_multi_init()) {}
  ~Network() {
    while (!transfers_.empty()) RemoveTransfer(transfers_.begin()->first);
    curl_multi_cleanup(multi_);
  }

  void StartRequest(const AsterismAction& action) {
    CURL* handle = curl_easy_init();
    Transfer& transfer = transfers_[handle] = {action.request_id, "", false};
    curl_easy_setopt(handle, CURLOPT_URL, std::string(ToText(action.text)).c_str());
    curl_easy_setopt(handle, CURLOPT_TIMEOUT_MS, kRequestTimeoutMs);
    curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, AppendResponse);
    curl_easy_setopt(handle, CURLOPT_WRITEDATA, &transfer.response);
    curl_easy_setopt(handle, CURLOPT_PREREQFUNCTION, MarkConnected);
    curl_easy_setopt(handle, CURLOPT_PREREQDATA, &transfer);
    if (const AsterismBytes pem = asterism_get_root_certificates(client_); pem.size > 0) {
      curl_blob blob = {const_cast<uint8_t*>(pem.data), pem.size, CURL_BLOB_NOCOPY};
      curl_easy_setopt(handle, CURLOPT_CAINFO_BLOB, &blob);
    }
    if (action.kind == ASTERISM_ACTION_KIND_SEND_POST) {
      curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE, static_cast<long>(action.data.size));
      curl_easy_setopt(handle, CURLOPT_COPYPOSTFIELDS, action.data.data);
    }
    curl_multi_add_handle(multi_, handle);
  }

  // Waits for at most `delay_ms`, and passes on the results that are complete.
  void PollRequests(uint64_t delay_ms) {
    int count;
    curl_multi_poll(multi_, nullptr, 0, static_cast<int>(std::min<uint64_t>(delay_ms, 1000)),
                    nullptr);
    curl_multi_perform(multi_, &count);
    while (const CURLMsg* message = curl_multi_info_read(multi_, &count))
      FinishRequest(message->easy_handle, message->data.result);
    for (auto next = transfers_.begin(); next != transfers_.end();) {
      const auto& [handle, transfer] = *next++;
      if (!asterism_is_request_needed(client_, transfer.request_id)) RemoveTransfer(handle);
    }
  }

 private:
  struct Transfer {
    uint64_t request_id;
    std::string response;
    bool has_connected;
  };

  // The error code cannot tell: libcurl connects again if a reused connection fails after sending.
  static int MarkConnected(void* transfer, char*, char*, int, int) {
    static_cast<Transfer*>(transfer)->has_connected = true;
    return CURL_PREREQFUNC_OK;
  }

  static size_t AppendResponse(char* data, size_t, size_t size, void* output) {
    const std::string& response = static_cast<std::string*>(output)->append(data, size);
    return response.size() <= kMaxResponseBytes ? size : 0;
  }

  void FinishRequest(CURL* handle, CURLcode code) {
    const Transfer& transfer = transfers_.at(handle);
    long status = 0;
    curl_off_t retry_after_s = 0;
    curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status);
    curl_easy_getinfo(handle, CURLINFO_RETRY_AFTER, &retry_after_s);
    if (code == CURLE_OK) {
      asterism_handle_response(client_, transfer.request_id, static_cast<uint16_t>(status),
                               ToBytes(std::to_string(retry_after_s)), ToBytes(transfer.response),
                               ReadUnixMs());
    } else {
      const auto handle_failure = transfer.has_connected ? asterism_handle_request_failure
                                                         : asterism_handle_connect_failure;
      handle_failure(client_, transfer.request_id, ToBytes(curl_easy_strerror(code)), ReadUnixMs());
    }
    RemoveTransfer(handle);
  }

  void RemoveTransfer(CURL* handle) {
    curl_multi_remove_handle(multi_, handle);
    curl_easy_cleanup(handle);
    transfers_.erase(handle);
  }

  AsterismClient* client_;
  CURLM* multi_;
  std::map<CURL*, Transfer> transfers_;
};

void DeliverMeasurements(AsterismClient* client, const Store& store) {
  Network network(client);
  asterism_request_flush(client);
  for (bool is_saved = true;;) {
    const AsterismAction action = asterism_poll_action(client, ReadUnixMs());
    switch (action.kind) {
      case ASTERISM_ACTION_KIND_SAVE_STATE:
        is_saved = store.SaveState(ToText(action.data));
        asterism_handle_save_result(client, is_saved, ReadUnixMs());
        break;
      case ASTERISM_ACTION_KIND_SEND_GET:
      case ASTERISM_ACTION_KIND_SEND_POST:
        network.StartRequest(action);
        break;
      case ASTERISM_ACTION_KIND_ACKNOWLEDGED:
        std::cout << "acknowledged: " << action.report_count << '\n';
        break;
      case ASTERISM_ACTION_KIND_DROPPED:
        std::cerr << "dropped: " << ToText(action.text) << ", " << ToText(action.data) << '\n';
        break;
      case ASTERISM_ACTION_KIND_FAILED:
        // A long-running application would let the client retry the save too.
        if (!is_saved) throw std::runtime_error(std::string(ToText(action.text)));
        std::cerr << "retrying: " << ToText(action.text) << '\n';
        break;
      case ASTERISM_ACTION_KIND_WAIT:
        if (asterism_count_pending(client) == 0) return;
        network.PollRequests(action.delay_ms);
    }
  }
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc < 5)
    throw std::runtime_error("usage: report SETTINGS_FILE PROFILE_DIRECTORY METRIC VALUE...");
  const Store store(argv[2]);
  AsterismClient* client = nullptr;
  CheckError(asterism_open(ToBytes(ReadFile(argv[1])), ToBytes(store.LoadState()),
                           store.HasSavedBefore(), &client));
  const std::unique_ptr<AsterismClient, decltype(&asterism_close)> owner(client, asterism_close);
  std::vector<AsterismBytes> values;
  std::transform(argv + 4, argv + argc, std::back_inserter(values), ToBytes);
  CheckError(asterism_record(client, ToBytes(argv[3]), values.data(), values.size(), ReadUnixMs()));
  DeliverMeasurements(client, store);
} catch (const std::exception& error) {
  std::cerr << "error: " << error.what() << '\n';
  return 1;
}
