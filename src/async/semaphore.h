#pragma once

#include <cstdint>
#include <memory>

#include "async/future.h"

namespace hivefs {

// A weighted, first-in first-out semaphore for one loop. With capacity 1 it is a mutex.
class Semaphore {
  struct State;

 public:
  // Returns its units when destroyed. It may outlive the semaphore.
  class Permit {
   public:
    Permit() = default;
    Permit(std::shared_ptr<State> state, uint64_t count);
    Permit(Permit&& other) noexcept = default;
    Permit& operator=(Permit other) noexcept;
    ~Permit();

   private:
    std::shared_ptr<State> state_;
    uint64_t count_ = 0;
  };

  explicit Semaphore(uint64_t capacity);
  Semaphore(const Semaphore&) = delete;
  Semaphore& operator=(const Semaphore&) = delete;
  ~Semaphore();

  // `count` is clamped to the capacity.
  Future<Permit> Acquire(uint64_t count = 1);
  uint64_t GetAvailableCount() const;

 private:
  std::shared_ptr<State> state_;
};

}  // namespace hivefs
