#include "cli/http_server.h"

#include <httplib.h>

#include <future>

#include "admin/metrics.h"
#include "admin/status_output.h"
#include "admin/web_page.h"
#include "async/semaphore.h"
#include "cli/bounded_http_server.h"
#include "io/credentials.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

constexpr Duration kReportTimeout = 5s;
constexpr const char* kMetricsType = "text/plain; version=0.0.4";

using BodyProducer = std::function<Task<Result<std::string>>()>;

class ThreadedHttpServer final : public HttpServer {
 public:
  // The handlers use `tasks_`, so they must end first.
  ~ThreadedHttpServer() override { server_.StopServing(); }

  void AddRoute(const std::string& path, const std::string& content_type, BodyProducer producer) {
    server_.Get(path, [this, content_type, producer = std::move(producer)](
                          const httplib::Request&, httplib::Response& response) {
      const Result<std::string> body = ProduceOnLoop(producer);
      response.status = body.ok() ? 200 : 503;
      response.set_content(body.ok() ? *body : body.status().message(),
                           body.ok() ? content_type : "text/plain");
    });
  }

  // Serves the metrics of `producer`, and the expiry time of the credential.
  void AddMetricsRoute(const Config& config, BodyProducer producer) {
    AddRoute("/metrics", kMetricsType,
             [path = config.credential_path,
              producer = std::move(producer)]() -> Task<Result<std::string>> {
               const Result<CredentialInfo> credential = InspectCredentialFile(path);
               const Timestamp expiry_time =
                   credential.ok() ? credential->expiry_time : Timestamp{};
               co_return HIVEFS_CO_TRY(co_await producer()) + FormatCredentialMetrics(expiry_time);
             });
  }

  Status StartListening(const std::string& address) { return server_.StartServing(address); }

 private:
  // Runs on a server thread.
  Result<std::string> ProduceOnLoop(const BodyProducer& producer) {
    const auto promise = std::make_shared<std::promise<Result<std::string>>>();
    std::future<Result<std::string>> body = promise->get_future();
    tasks_->loop().Post([tasks = std::weak_ptr(tasks_), producer, promise] {
      if (const auto scope = tasks.lock()) {
        scope->Spawn([producer, promise]() -> Task<> { promise->set_value(co_await producer()); });
      }
    });
    while (body.wait_for(100ms) != std::future_status::ready) {
      if (server_.IsStopping())
        return MakeError(ErrorCode::kUnavailable, "the process is stopping");
    }
    return body.get();
  }

  BoundedHttpServer server_;
  const std::shared_ptr<TaskScope> tasks_ = std::make_shared<TaskScope>();
};

// Limits the load that viewers cause to one collection per second.
class StatusCache {
 public:
  explicit StatusCache(ShardRouter& router) : router_(router) {}

  Task<PoolStatus> GetPoolStatus() {
    const Semaphore::Permit permit = co_await mutex_.Acquire();
    if (GetTime() >= expiry_time_) {
      status_ = co_await CollectPoolStatus(router_);
      expiry_time_ = GetTime() + 1s;
    }
    co_return status_;
  }

 private:
  ShardRouter& router_;
  Semaphore mutex_{1};
  PoolStatus status_;
  TimePoint expiry_time_ = TimePoint::min();
};

}  // namespace

Result<std::unique_ptr<HttpServer>> StartHostHttpServer(const Config& config,
                                                        std::function<HostStatus()> get_status) {
  if (config.http_address.empty()) return nullptr;
  auto server = std::make_unique<ThreadedHttpServer>();
  server->AddMetricsRoute(config,
                          [get_status = std::move(get_status)]() -> Task<Result<std::string>> {
                            co_return FormatHostMetrics(get_status());
                          });
  HIVEFS_TRY(server->StartListening(config.http_address));
  return server;
}

Result<std::unique_ptr<HttpServer>> StartNodeHttpServer(const Config& config, ShardRouter& router,
                                                        const NodeInfo& node) {
  if (config.http_address.empty()) return nullptr;
  auto server = std::make_unique<ThreadedHttpServer>();
  server->AddMetricsRoute(config, [&router, node]() -> Task<Result<std::string>> {
    co_return FormatNodeMetrics(HIVEFS_CO_TRY(co_await CallNode(
        router.GetEndpoint(), node, GetNodeReportRequest{}, GetTime() + kReportTimeout)));
  });
  const auto cache = std::make_shared<StatusCache>(router);
  server->AddRoute("/metrics/pool", kMetricsType, [cache]() -> Task<Result<std::string>> {
    co_return FormatPoolMetrics(co_await cache->GetPoolStatus());
  });
  server->AddRoute("/status.json", "application/json", [cache]() -> Task<Result<std::string>> {
    co_return FormatJson(ConvertStatusToJson(co_await cache->GetPoolStatus()));
  });
  server->AddRoute("/", "text/html; charset=utf-8",
                   []() -> Task<Result<std::string>> { co_return std::string(GetWebPage()); });
  HIVEFS_TRY(server->StartListening(config.http_address));
  return server;
}

}  // namespace hivefs
